# TASK-81: one crash gives a task's resources to another service

Found by an independent tester (a model), in release 0.4.0.

**How it showed.** A pending replica took the memory or host port of a crashed task during its restart delay, and that task stayed pending.

**Cause.** Only a slot with local volumes kept a reservation.

**Fix.** At feature level 5 every slot does. A replica without local volumes releases it and is placed in one step, so that it can still avoid a worker on which it
keeps failing. Keeping the reservation while the slot is vacant was rejected: a search stops at the first slot that fits nowhere, and would never reach a later one that has room reserved.

**Tests.** `TestSlotKeepsItsResourcesThroughARestart`, and `checkRestartReservations` after every checked block.
