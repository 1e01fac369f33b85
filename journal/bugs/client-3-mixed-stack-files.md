# CLIENT-3: concurrent stack deploys mixed their files

Found by an independent tester of the clients (a model). Both deploys applied, and the task ran with the variable of one file and the secret of the
other.

**Cause.** A secret that was unchanged at the read got no operation, so nothing noticed a later write.

**Fix.** Every secret and service of the files is a [precondition](loss-16-preconditions.md), changed or not. The deploy that loses the race plans
again.

**Test.** `TestStackDeployWritesASecretThatHasChangedSinceItsRead`.

**Cost.** It needs feature level 4.
