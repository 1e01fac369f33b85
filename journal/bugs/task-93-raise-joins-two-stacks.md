# TASK-93: a slot that the raise joins to another stack has no remedy (open)

**Found by** [the oracle](../volume-oracle.md), in 1 of 50,000 histories with a raise.

**How it showed.** At level 4, services of two stacks share a named volume and a host path, and a slot is pending. After the raise, that slot's group has both stacks' volumes of the path. It stays pending, and the keys that its message names are rejected.

**Cause.** The raise names a host path by its stack, and joins the slots through the named volume. This is read from the transcript, and not confirmed in the code.

**Fix.** None was tried.

**Test.** `TestSlotThatTheRaiseJoinsToAnotherStacksHostPathHasARemedy` is expected to fail.
