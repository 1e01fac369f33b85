# TASK-205: a `high` replica waits for the preemptions of `normal` services (open)

Found by an independent tester of the limits (a model), in release 0.5.0. No fix was attempted.

**How it shows.** The workers are full of `low` tasks. A new `high` replica was pending for about 2 minutes beside a `normal` service that preempted for 9,900 replicas, and for 65 to 84 s beside 1,000 pending services. Alone, it runs after 5 to 6 s.

**Cause.** `visitServices` continues from a cursor, and reaches a `high` service only in the next sweep. `searchWorkers` keeps the cursor on one service while that has pending replicas, at 100 victims a second. By reading, all priorities also share the limit on claims.

**Right behavior.** A service of a higher priority interrupts the search for a lower one.

**Test.** `TestHighPriorityDoesNotWaitForTheSweepOfNormalServices` is expected to fail.
