# LOSS-51: a scale-up started a second writer beside a receiver without slot 1

Found by an independent tester of the volumes (a model).

**Trigger.** A service takes over a shared volume, a scale-down leaves it with slot 2, and the old service is scaled up.

**Cause.** `ListActiveWriterClaims` read the claim with the same number and the first one. Both were idle.

**Fix.** It also reads the claims of the service's lowest slot and of an assigned writer.

**Test.** `TestTakeoverOutlastsTheFirstSlotOfTheReceiver`.
