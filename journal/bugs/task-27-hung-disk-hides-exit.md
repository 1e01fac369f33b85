# TASK-27: a hung disk of a process worker hid a task's exit

**Found by:** an independent tester of the operator's tools (a model).

**How it showed:** With the worker's file system frozen, a dead task stayed `1/1` and was not replaced.

**Cause:** The supervisor wrote its exit file before it exited, and the driver wrote its ledger, under its mutex, before it reported the exit.

**Fix:** A supervisor that still runs 3 s after its command appends the status to its record in memory, which the driver reads every 2 s. The driver waits
at most 1 s for writes whose loss is safe. After a write has blocked for 10 s, it reports the condition of a missing engine, so that unstarted tasks go
elsewhere. A start that was blocked that long returns to the agent, which checks its assignment again. Ending the heartbeats instead would have replaced
the healthy tasks too, at every long freeze for a snapshot.

**Test:** `TestExitIsReportedWhileTheSupervisorWaitsForTheDisk` and `TestBlockedWritesDelayTheDriverOnlyOnce`.

**Cost and limits:** One read for each command every 2 s. The condition's message speaks of an engine, and only the worker's problem names the disk.
A supervisor of an earlier release still hides its exit.
