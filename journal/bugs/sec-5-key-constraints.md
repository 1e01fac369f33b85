# SEC-5: a move, a rebalance or an automatic rollback left a key's constraints

Found by an independent tester of access (a model). During a slow update, a confined key started tasks on excluded workers with `service move` and
`service rebalance`. Its failing code also undid an administrator's update that added the constraint.

**Cause.** Both operations keep the revision of each slot, and only the current one was checked. An automatic rollback was checked only against the
key that began the update.

**Fix.** From feature level 4, both operations need the constraints in every revision that the service may run. An update pauses instead of rolling
back if that would drop a constraint of any deployer of the service. This is checked when the update begins, and when a deployer is added or changed.

**Test.** `TestRebalanceNeedsTheKeysConstraintsInEveryRevision` and `TestAutomaticRollbackKeepsTheConstraintsOfTheServicesDeployers`.

**Cost.** None.
