# NET-111: the 65th replica halves the tasks to which a worker sends (open)

Found by an independent tester of the clients (a model), in release 0.5.0. No fix was attempted.

**How it shows.** With 64 replicas, a worker's ingress port reached all. With 65 it reached 24 to 41, so a scale-up behind one proxy raises the load of those tasks by up to 2.7 times. Virtual addresses and `tasks.NAME` use the same subset.

**Cause.** Above 64 leaves, `selectsChild` descends into one child of the trie, and never fills the subset from its sibling.

**What a fix needs.** Filling the subset changes the format of the proofs. It needs a flag in the query for agents of 0.5.0, and changes to the stored copies and the concentrators.

**Test.** `TestSubsetOfALargeServiceHasTheMaximumSize` is expected to fail.
