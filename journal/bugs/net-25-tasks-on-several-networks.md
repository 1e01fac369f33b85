# NET-25: an update that added a network emptied `tasks.NAME`

Found by an independent tester of the containers (a model). The fix of NET-6 caused it.

**Symptom.** A client was on both networks. After a failed pull, `tasks.db` had no address while three ready tasks ran. During an update, the first new task found only
itself in `peers.db`.

**Cause.** The resolver took the record of the client's first network with the service. Since NET-6, that has only the tasks on that network.

**Fix.** Records list tasks by service, and the resolver merges those of one service over the client's networks, preferring serving tasks. Another service with the same alias
on a later network stays hidden. A `hostname` without a serving task yields to a later network that has both its task and a serving one.

**Test.** `TestTasksOfAServiceAreMergedOverTheClientsNetworks`.

**Cost.** A record holds its addresses twice, because a running resolver of release 0.3.0 reads the old fields. That resolver has the bug until it is restarted. The first
query for `tasks.NAME` waits for the name on each large network of the client.
