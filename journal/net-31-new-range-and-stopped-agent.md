# NET-31: tasks in a new address range cannot reach those of a stopped agent (open)

Found by an independent tester of the containers (a model).

**Trigger.** The address range changes while an agent is stopped.

**Effect.** Tasks that start afterwards cannot reach that worker's tasks until its agent runs.

**Cause.** Its router and its tunnel accept no source address of the new range, and have no route to it.

**Not fixed yet.** Translating the source, as for ingress ports, was rejected: every task of the old range would stop seeing the addresses of its new clients.

**Test.** `TestNewTaskReachesAWorkerThatKnowsOnlyThePreviousRange` is expected to fail.
