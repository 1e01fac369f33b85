# TASK-205: a `high` replica waits for the preemptions of `normal` services

Found by an independent tester of the limits (a model), in release 0.5.0.

**How it shows.** The workers are full of `low` tasks. A new `high` replica was pending for about 2 minutes beside a `normal` service that preempted for 9,900 replicas, and for 65 to 84 s beside 1,000 pending services. Alone, it runs after 5 to 6 s.

**Cause.** `visitServices` continues from a cursor, and reaches a `high` service only in the next sweep. `searchWorkers` keeps the cursor on one service while that has pending replicas, at 100 victims a second. All priorities also share the limit on claims.

**Fix.** At level 6, the `high` services have their own sweep and cursor. It runs whenever it is due, and the sweep of the `normal` services continues from its own cursor in the second between two of them.
Only `high` services may exceed the limit of 512 claims and victims, by 128.

**Tests.** `TestHighPriorityDoesNotWaitForTheSweepOfNormalServices` and `TestHighPriorityDoesNotWaitForTheExitsOfOtherVictims`. `TestSweepOfNormalServicesContinuesAfterEachInterruption` shows that the lower sweep still ends.

**Cost.** Beside very many pending `high` services, the `normal` ones get one second of search after each sweep of those, and no longer a whole sweep.
