# LOSS-14: `stack rm` deleted an external secret

Found by an independent tester of the clients (a model). A stack created a secret from a file, its next deploy declared it `external`, and `stack rm`
removed it.

**Cause.** The deploy skipped an external secret, which kept the stack's label. `stack rm` selects by that label.

**Fix.** The deploy removes the label in the same command, with the new operation `ReleaseSecret`. Registry credentials that the files do not name
keep their owner.

**Test.** `TestStackRemovalKeepsASecretThatHasBecomeExternal`, `TestPlanForLevel3NamesServiceIDsAndRefusesToReleaseASecret`.

**Cost.** The operation needs feature level 4. Below it, such a deploy fails and names both remedies. A stack that was last deployed by an earlier
release needs one deploy, because the cluster has no record of its files.

**Correction.** A second tester (a model) found that a stack that is deployed from two files in turn, one of which names the other's secret as `external`,
could no longer deploy the first. A released secret may now be declared with its current value. The deploy writes nothing and does not take it back, so
a new value still needs `secret update` first. Test: `TestReleasedSecretCanBeDeclaredOnlyWithItsValue`.
