# LOSS-121: `stack restore` silently restored a part of a stack

**Found by** an independent tester of the limits (a model).

**How it showed.** Further removals took the tombstones past 64 MiB. `stack restore` then exited with 0, and restored 17 of 20 services.

**Cause.** The sweep deletes single tombstones, and nothing recorded that a removal had lost one. An expiry, and the removal of another service with a member's
name, had the same effect.

**Fix.** From feature level 6, a row of the stack lists those members, and the client rejects the restore with their names. `--accept-losses` restores the
others. [Exact restores](../exact-restores.md) has the design.

**Tests.** `TestTombstonesOfAStackNameItsLostMembers` and `TestDisplacedMembersOfAStackAreCounted` in `internal/state`, and `restore.txtar` in
`internal/frontend/cli`.

**Cost.** One row for each such stack. The client makes the check, so one of release 0.5.0 does not.
