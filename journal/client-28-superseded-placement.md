# CLIENT-28: a superseded update of the placement exited with 0

Found by an independent tester of clients' request histories (a model). A second update replaced the constraint of a running one, which exited with 0
although no task met its constraint.

**Cause.** The wait compared only the task specs, although constraints and the limit for each worker also start a rollout.

**Fix.** It compares those too.

**Test.** `TestChangeOfPlacementSupersedesARollout`.
