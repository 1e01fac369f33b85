# CLIENT-28: a superseded update of the placement exited with 0

Found by an independent tester of clients' request histories (a model). A second update replaced the constraint of a running one, which exited with 0
although no task met its constraint.

**Cause.** The wait compared only the task specs, although constraints and the limit for each worker also start a rollout.

**Fix.** It compares those too.

**Test.** `TestChangeOfPlacementSupersedesARollout`.

**A false report.** A developer (a model) later found that the comparison included the version of the registry credentials, which replaces no task. Their
rotation during a wait ended it with exit code 6. It now ignores that version: `TestNewRegistryCredentialsDoNotSupersedeARollout`.
