# SEC-80: `task restart` exceeded a quota beside a stopping task

**Found by** the [workload histories](../workload-histories.md), in one of 100,000.

**How it showed.** A service had a stopping task and an unready replica, and used all of its key's quota. `task restart` still started a second task.

**Cause.** The check of a command lets an unready replica stand for a stopping task, because it may be waiting for that exit. The exact check follows when a task is placed. A restart assigns its task in the command, and passed only the first.

**Fix.** At level 6, a restart that starts first is rejected if `Store.AwaitsQuota` holds afterwards.

**Test.** `TestRestartCountsAStoppingTaskBesideAnUnreadyReplica`.

**Cost.** At the quota, such a restart has to be repeated after the exit.
