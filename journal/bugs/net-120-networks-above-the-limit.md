# NET-120: a deploy past 4,096 networks on a worker cut off its running tasks

**Found by** an independent tester of the networks' limits (a model).

**How it showed.** A worker ran 60 tasks with 64 networks each, and another stack added 10 such tasks. The deploy succeeded, and 55 of the earlier tasks then lost their backend for good, without a message.

**Cause.** The worker kept only 4,096 selections of the directory, and dropped the copies of the others, although neither the scheduler nor the start of a task has such a limit.

**Fix.** The worker follows whatever its tasks need. Each poll is still limited, and shared fairly among prefixes.

**Rejected.** Failing a task that would exceed the limit would let one team's networks keep the tasks of all others off that worker.

**Test.** `TestNetworksOfOneTenantDoNotDisplaceTheSubscriptionsOfAnother`. It required exactly 4,096 subscriptions, which was the bug. It now requires all of them, and a bounded request that has those of the other tenant.

**Cost.** Preparing a poll took 3, 9 and 98 ms for 4,096, 8,192 and 65,536 selections, against 4, 6 and 20 ms before (one run each on a busy machine). The changes of the team with that many networks arrive
later in proportion.
