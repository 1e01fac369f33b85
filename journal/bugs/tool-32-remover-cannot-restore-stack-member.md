# TOOL-32: a key that had removed one service of a stack could not restore it

**Found by** an independent tester of clients (a model).

**How it showed.** A key with the prefix `shop_web` removed that service. Its restore was rejected with "cannot add to the stack".

**Cause.** A service or secret may stay in a stack outside the key's prefix, but a restore had no previous stack.

**Fix.** From feature level 6, the previous stack of a restore is that of its tombstone.

**Tests.** `TestKeyOfOneMemberRestoresItToItsStack` in `internal/state`.

**Cost.** None.
