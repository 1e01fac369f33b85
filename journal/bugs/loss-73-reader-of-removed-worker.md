# LOSS-73: a reader of a host path starts empty after the raise

**Found by** [the oracle](../volume-oracle.md), in 1 of 50,000 histories with a raise.

**How it showed.** A replica has a read-only host path with the scope local, which a global service writes. Its worker is removed at level 4, and the level is raised. The replica then starts on a new worker with an empty directory, although the volume has unnumbered instances.

**Cause.** The raise ignored the claim of the slot, so it gave the slot no instance, and only a command checks for unnumbered ones.

**Fix.** A slot now keeps the local directory of its own claim, whatever another service has written since.

**Test.** `TestReaderOnARemovedWorkerWaitsForItsDataAfterTheRaise`.
