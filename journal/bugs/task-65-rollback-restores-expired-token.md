# TASK-65: the rollback of a stack deploy restored an expired registry token

Found by an independent tester of workers (a model), in 3 of 3 runs. Release 0.3.0 does not have it.

**Trigger.** `stack deploy --with-registry-auth` changes the repository, with a new token that pulls both. The earlier token has expired, and the update is rolled back.

**Effect.** No worker without the image could pull it.

**Cause.** A partial fix of [TASK-55](task-55-rollback-selects-unusable-credentials.md) wrote the credentials after the spec at every change of repository, so the rollback undid them.

**Fix.** Either order fails for one kind of credentials. Within one registry, the client now requests the current image's manifest with the new credentials, and writes them after the spec only
if the registry refuses that. Without a response it writes them first, as release 0.3.0 does.

**Tests.** `TestStackDeployTriesNewCredentialsOnTheCurrentImage` and `TestCredentialsThatPullTheCurrentImageAreWrittenBeforeTheDeploy`.

**Cost.** One request, for at most 3 s, when the repository changes, also with `--no-resolve-image`. TASK-55 remains for a client that cannot reach the registry, with credentials for only the new repository.
An independent tester (a model) showed two more cases of TASK-55 that this change reopens, and that 0.3.0 has too: a registry that needs over 3 s, and a deploy after a paused update,
for which the client tries the image of the failed spec. Neither was attempted.
