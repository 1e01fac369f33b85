# SEC-47: a container could use all of its worker's processors through the Swarm API

Found by an independent tester (a model), by reading the code.

**Symptom.** Eight connections to a container's socket sent requests with long filters for 3 s. The server used 7.4 s of CPU time on a busy machine. It accepts 64 connections.

**Cause.** The server is a process of the worker, outside the task's cgroup, and had a limit only on its connections.

**Fix.** The server runs on one processor. That time still does not count toward the task's CPU limit, as the manual states.

**Test.** `TestServerUsesOneProcessor`.
