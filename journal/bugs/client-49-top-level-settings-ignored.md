# CLIENT-49: a top-level `x-quorate` ignored misspelled and misplaced settings

Found by an independent tester (a model).

**Trigger.** A stack file has `offline-restart: process`, in the spelling of the flag, or `canaries: 1` or `priority: low` in its top-level `x-quorate`.

**Effect.** The deploy succeeded without a message and without the setting. The operator would learn of it in an outage, or when an update replaced all replicas.

**Cause.** That mapping may hold anchors, so all keys other than its two settings were ignored.

**Fix.** Another spelling of one of the two settings is an error. Any other key gets a notice, unless its value is a mapping or a service has that key too. An error
would refuse files of 0.4.0 that keep anchors there.

**Test.** `TestTopLevelSettingWithoutEffectIsReported`.
