# TASK-92: a global task waits for a completed job

**Found by** [the oracle](../volume-oracle.md), in 1 of 50,000 histories with a raise.

**How it showed.** A completed job has a slot to which the raise has given no instance. A global task that needs a new instance of that volume waits with "replicas are placed before global tasks".

**Cause.** `findPendingUser` counts a slot without an instance as pending, also if it has completed.

**Fix.** The fix of [LOSS-73](loss-73-reader-of-removed-worker.md) gives each of those slots its instance. `findPendingUser` is unchanged, and no other trigger was looked for.

**Test.** `TestGlobalTaskDoesNotWaitForACompletedJobAfterTheRaise`.
