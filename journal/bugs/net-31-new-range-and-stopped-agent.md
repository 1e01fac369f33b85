# NET-31: tasks in a new address range cannot reach those of a stopped agent

Found by an independent tester of the containers (a model).

**Trigger.** The address range changes while an agent is stopped.

**Effect.** Tasks that start afterwards cannot reach that worker's tasks until its agent runs.

**Cause.** Its router and its tunnel accept no source address of the new range, and have no route to it.

**Fix.** The sender translates such a source to its gateway in the previous range, until the peer has responded to a probe from its new subnet. Translating it always was
rejected: every task of the old range would stop seeing the addresses of its new clients.

**Test.** `TestNewTaskReachesAWorkerThatKnowsOnlyThePreviousRange`.

**Cost.** A task of the old range also sees the gateway as the source of the connections that start before that response: within a second of a start of the sender's agent,
or of its first connection to a peer that it does not probe while idle.
