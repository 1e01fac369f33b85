# CLIENT-25: `environment: !override` keeps the variables of an earlier `env_file`, as it should

Reported by an independent tester of the clients and rollouts (a model), as a change since the fix of [CLIENT-10](client-10-reset-tags.md).

**Not a bug.** The manual promises that the tags work as in Docker Compose, where a tag replaces only the key that carries it. Compose's own loader keeps
those variables, and that Quorate deleted them was a part of CLIENT-10. No code changed. The manual now states the case.

**Test.** `TestResetOfEnvironmentOrEnvFileAgreesWithDockerCompose` compares the result with that of Compose's loader.
