# LOSS-10: A command cancels the wait after `node rm --force`

Found by an independent tester of containers (a model). An update, a scale or a move after the removal gave a shared volume two writers for 10 s.

**Cause.** The wait was the slot's restart delay, which those commands clear.

**Fix,** from feature level 4. The wait is a fence in the claim on the volume. It outlasts the slot and the service, and only time ends it. The raise
converts a running delay.

**Test.** `TestNoCommandEndsTheWaitAfterAForcedRemoval`.

**Cost.** None.
