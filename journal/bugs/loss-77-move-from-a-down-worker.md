# LOSS-77: a move from a worker that is down starts a second writer

**Found by** the review of rule 7 at level 5, before any release had it.

**How it showed.** After `volume move --without-data` of a host path, an external volume or a plugin's volume, the new task started while the old one still ran on an unreachable worker. If both lead to one file server, that has two writers.

**Cause.** Rule 7 skipped workers that could not confirm an exit, and `node rm --force` fenced only shared volumes.

**Fix.** The writer waits for the exit on any worker. A forced removal fences these volumes too, also one from before the raise, and a fenced copy cannot be removed. A volume in the store still moves at once.

**Tests.** `TestMoveFromAWorkerThatIsDownWaitsForAConfirmedExit`, which replaces a test of the opposite, and `TestMoveWaitsForAWorkerThatWasRemovedByForceBeforeTheRaise`. The oracle treats an instance's host paths and external volumes on all machines as one directory for its writers.
