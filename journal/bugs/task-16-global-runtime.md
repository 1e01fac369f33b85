# TASK-16: a global service got no task when it changed to containers

Found by an independent tester of the orchestrator (a model). A second deploy, after the first container worker had joined, exited with 0 and left the
service at 0/0.

**Cause.** Only a change of the placement rules made a global service look at the workers again, although the runtime is a constraint too.

**Fix.** From feature level 4, a change of the runtime does so too.

**Test.** `TestGlobalServiceFollowsAChangeOfItsRuntime`.

**Cost.** None.
