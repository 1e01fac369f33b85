# TASK-55: a rollback selects registry credentials that cannot pull (open below level 5)

Found by a developer (a model), from the conflicting cases that two independent testers (models) reported for TASK-29.

**Trigger.** `service update --with-registry-auth` replaces tasks and a revoked password at once, and is rolled back before it completes. The rollback restores
the revoked password. By reading the code, the reverse happens after a completed update within one registry: the rollback keeps the new
credentials, even if they are limited to another repository. A third tester (a model) showed that for a failed `stack deploy`, which is fixed: its plan
writes the credentials after the spec whenever the repository changes (`TestCredentialsOfAnotherRegistryAreWrittenAfterTheDeploy`).

**Effect.** Workers without the image cannot pull it until the credentials are written again.

**Cause.** A spec has one version of its credentials, and the state machine can neither read them nor ask the registry which version works.

**Tried.** Keeping the new version within one registry broke the rollback of an update with a wrong password, and was undone. A fix needs pulls that try both versions.

No rule of the state machine can select the version: `TestRollbackUndoesTheRegistryCredentialsThatCameWithItsUpdate` and the first test below differ
only in which encrypted password works. A second reference in the spec was reviewed and not built. The driver and `ClearCredentialsVersion` read only the first one,
`stack deploy` inherits each, and `setSecretVersion` and `resolveSecrets` select versions by name.

**Fix.** From feature level 5, the reference has an alternate version, and the driver repeats a failed pull with it. The earlier rules now only decide the order. The alternate is a field of the
same reference, so no client inherits it by accident, and everything that selects versions by name is unchanged. The newest version for each repository stays stored, and `stack deploy` writes
credentials after the spec, so that the fallback keeps the earlier ones. An alternate without shares, as after a restore, fails no task.

**Tests.** `TestRollbackKeepsARotationThatCameWithItsUpdate`, `TestAutomaticRollbackKeepsARotationThatCameWithItsUpdate`, `TestRollbackKeepsTheSharedCredentialsFromBeforeItsUpdate`,
`TestRollbackToAnotherRepositoryOffersItsCredentialsToTheWorker` and, on a real engine, `TestDockerPullsWithEitherVersionOfTheCredentials`.

**Cost.** Until the next write of the secret, each pull after such a rollback may begin with a failed login. Versions between the two are not tried, and a `--registry-secret` that is rewritten after
an update has completed keeps no earlier version.

Below level 5, `TestSharedCredentialsForOneRegistryReachNoRevisionInAnotherAtLevel4` is expected to fail.
