# LOSS-30: an automatic rollback during the transfer of a volume gives an empty volume or two writers

Found by an independent tester of the volumes (a model).

**Effect.** One deploy moved a mount to another service, and the update of the first failed and rolled back. The other service started on an empty
volume, or both wrote the same one.

**Cause.** The claims are judged by the current specs, in which the rollback made both services running writers.

**Fix.** From feature level 4, the update pauses and names the volume and the service (`CheckVolumeTransfers`). The cost is that the failed service needs
a corrected deploy. A manual rollback or a scale-up of the old service during the transfer still makes two running writers.

**Test.** `TestFailedUpdateDoesNotRollBackAVolumeTransfer`.
