# LOSS-73: a reader of a host path starts empty after the raise (open)

**Found by** [the oracle](../volume-oracle.md), in 1 of 50,000 histories with a raise.

**How it showed.** A replica has a read-only host path with the scope local, which a global service writes. Its worker is removed at level 4, and the level is raised. The replica then starts on a new worker with an empty directory, although the volume has unnumbered instances.

**Cause.** The raise gives the slot no instance, and only a command checks for unnumbered ones. This is read from the transcript, and not confirmed in the code.

**Fix.** None was tried.

**Test.** `TestReaderOnARemovedWorkerWaitsForItsDataAfterTheRaise` is expected to fail.
