# TASK-91: a worker is ready and fails every task under SELinux or a rootless engine

Found by independent reviewers (models), from reading. A tester saw the second part once.

**Cause.** Gates, name files, secrets and configs are the agent's files. SELinux denies a container both those unlabelled files and the agent's socket, and a rootless engine of another user cannot enter their directories.

**Fix.** The driver reads the engine's security options. With such an engine it runs containers without those files, and reports a problem that keeps tasks with networks, ingress ports, secrets or configs away.
If the engine changes that way later, the worker gets no containers until its agent restarts. `label=disable` would let everything run, but would silently remove the confinement that the operator has chosen.

**Test.** `TestEngineWithoutAccessToTheAgentsFilesGetsNoTaskThatNeedsThem`, with a fake engine. Neither kind of engine was run.

**Second part.** After a fast reboot, the managers refuse the new agent until the earlier one's lease has expired. `/readyz` showed that refusal with the advice to delete `identity.json`, and without a quorum no later
response replaced it. Only the agent's exit, after 15 s of refusals, now gives that advice. The test is `TestAgentExitsOnlyIfTwoManagersKeepRefusingItAsADuplicate`.
