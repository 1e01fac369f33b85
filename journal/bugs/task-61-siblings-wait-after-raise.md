# TASK-61: after the raise, a service waited for another one of its own deploy

**Found by** an independent tester of the upgrade (a model).

**How it showed.** One deploy on 0.3.0 created two services with one volume, one of them without replicas. After the raise its first scale-up stayed pending.

**Cause.** Only level 4 records the command that has created a service.

**Fix.** The raise takes the services with the same time of creation for those of one command.

**Test.** `TestRaiseKeepsTheServicesOfOneDeployTogether` fails without the fix.

**Cost.** Services that separate commands created in one block before the raise may share a volume, as in 0.3.0.

**Left as it is.** The tester also saw a new reader wait with "different copies", because a reader that was removed before the raise had run on another worker than
the database. Level 3 does not record whether a removed service wrote its copy, so only an operator can choose, with `service move`.
