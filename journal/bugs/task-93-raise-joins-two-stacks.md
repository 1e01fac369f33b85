# TASK-93: a slot that the raise joins to another stack has no remedy

**Found by** [the oracle](../volume-oracle.md), in 1 of 50,000 histories with a raise.

**How it showed.** At level 4, services of two stacks share a named volume and a host path, and a slot is pending. After the raise, that slot's group has both stacks' volumes of the path. It stayed pending, and the keys that its message named were rejected.

**Cause.** The slot must wait: the named volume ties it to the other stack's replica, and whether the two stacks mean the same data at the path is the operator's decision. But the message was that for two instances of one volume, and no `instance` key makes two volumes one.

**Fix.** For two volumes with one source, the message names the two remedies that work: separate mounts, or the same `volume` in both. A rejected deploy gets it too.

**Test.** `TestSlotThatTheRaiseJoinsToAnotherStacksHostPathHasARemedy`.
