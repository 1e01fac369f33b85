# TASK-47: a rollback to another registry cannot pull

Found by an independent tester of recent fixes (a model), in 2 of 2 runs.

**Trigger.** `service rollback` after a completed update to another private registry.

**Effect.** Workers without the image cannot pull it.

**Cause.** Without a fallback, a rollback kept the current spec's secret versions, whatever the target's registry. The earlier version had also been
deleted, because nothing used it.

**Fix.** From feature level 4, the newest version of `SERVICE-registry-auth` for each registry of the kept revisions counts as used. A rollback to another
registry, and a restored fallback, select it if it is still stored. A version belongs to the registry of the first revision that has it. A secret of
`--registry-secret` is left alone: it can hold several registries, and an earlier version would undo the rotation of a password.

**Test.** `TestRollbackToAnotherRegistryRestoresItsNewestCredentials`, `TestRollbackSelectsNoCredentialsThatLevel3HasDeleted`.

**Cost.** The credentials of an earlier registry stay stored, encrypted, until its last revision is dropped or the secret is removed.

**A regression.** An independent tester of the state machine (a model) wrote new passwords for both registries with `secret update`, and the rollback restored
the revoked one. `--with-registry-auth` always writes labels, so a write without labels now deletes the versions that were kept only for such a rollback
(`TestRollbackToAnotherRegistryKeepsTheCredentialsOfASecretUpdate`). Its value must then hold the earlier registry too, as in 0.3.0.

`secret update --label` still had that effect, as a developer (a model) confirmed in the state machine. A write with a label outside `quorate.*` now also deletes
those versions (`TestRollbackToAnotherRegistryKeepsTheCredentialsOfASecretUpdateWithALabel`).
