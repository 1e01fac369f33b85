# LOSS-100: `task restart` started a writer beside that of a removed service

Found by an independent tester (a model) with the volume oracle, in 8 of 15,000 histories.

**How it showed.** Two services wrote one volume, and one was removed. A restart of the other's task started the replacement before the removed writer had exited. Every other start waits for that exit.

**Cause.** `RestartTask` checked where the slot's volumes are, but neither their other writers nor their fences.

**Fix.** The restart is rejected while the slot's next task would wait for anything but the old one, and the rejection has the reason. The oracle's histories now include restarts,
pauses, restores of removed services and runs of jobs.

**Test.** `TestRestartIsRejectedWhileARemovedServiceMayWriteTheVolume` and `TestHistoriesWithControlsKeepTheirData`.
