# NET-20: VXLAN between two workers of one machine carries no traffic (open)

Found by a developer (a model), in a test of `internal/worker/network/overlay`.

**Trigger.** VXLAN between two workers on one machine.

**Effect.** No traffic passes.

**Cause.** The receiver forwards from VXLAN to VXLAN. The kernel's local bypass appears to keep the sender's route, mark and conntrack entry.

**Not fixed yet.** No fix was attempted.

**Test.** `TestVXLANConnectsTwoWorkersOfOneMachine` is expected to fail.
