# TASK-29: new registry credentials did not reach retained revisions

Found by a developer (a model), by reading the code. After a rotation during a paused update, new tasks of the earlier revision and the rollback got the old
credentials.

**Cause.** The write of a secret revised only the current spec.

**Fix.** From feature level 4, it also gives the new version to the fallback and the retained revisions, if they use it only as credentials. Credentials that
`service update --with-registry-auth` writes with an update are the exception: they may be for another registry, so its rollback undoes them. `service update`
already kept the version after such a rollback. `stack deploy` did not, and now does.

**Test.** `internal/state/orchestrator/credentials_test.go`, `TestStackDeployKeepsTheVersionOfInheritedRegistryCredentials`.

**Cost.** Wrong credentials now also reach the earlier revisions, until they are written again.

**Another registry.** A tester of this fix (a model) found two rollbacks that could not pull after an update to another registry. A later write of the credentials
reached the fallback, and `stack deploy` wrote them before its deploy. They now reach only revisions in the current image's registry, and such a deploy writes them
afterwards (`TestCredentialsOfAnotherRegistryAreWrittenAfterTheDeploy`).

**Both exceptions were too wide.** An independent tester of the operator's tools (a model) found rollbacks that restored a revoked password: after
`service update --with-registry-auth` had retried a paused update within one registry, and after the rotation of a `--registry-secret` with two registries.
A new version was then withheld only from a revision in another registry, and only if the secret is `SERVICE-registry-auth` or was written with the update
(`TestNewRegistryCredentialsReachAnotherRegistryUnlessTheyHoldOnlyOne`).
`service update --rollback` ignored both flags for credentials, and now refuses them.

**That was too narrow.** An independent tester of the state machine (a model) found that a rollback kept the wrong password, or another repository's token, of its
failed update. Credentials that follow a new spec in one command are again withheld, and those of a retry reach only the same repository
(`TestRollbackUndoesTheRegistryCredentialsThatCameWithItsUpdate`, `TestRegistryCredentialsOfARetryReachOnlyTheSameRepository`). TASK-55 remains.
