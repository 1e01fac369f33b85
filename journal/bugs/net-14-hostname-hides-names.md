# NET-14: the hostname `tasks.db` hid the tasks of `db`

Found by an independent tester of the service networks (a model).

**Symptom.** `tasks.db` resolved to a task with that `hostname`, also from another of the client's networks.

**Cause.** The resolver tried host names before `tasks.NAME`, `peers.NAME`, `task-ID` and reverse names.

**Fix.** Host names come last.

**Test.** New cases of `TestResponseDependsOnTheClient`.

**Cost.** None.
