# LOSS-79: a claim that is converted late gives one host path two copies

**Found by** [the oracle](../volume-oracle.md), in 1 of 30,000 histories with a raise.

**How it showed.** A global task started beside a stopping writer of the same host path on its worker.

**Cause.** A removed service's claim was converted by a command after the raise, when its volume already had a new copy on that store. Rule 7 took the two copies for two directories.

**Fix.** The converted instance names the existing copy.

**Test.** `TestClaimThatIsConvertedLateJoinsTheCopyOfItsHostPath`.
