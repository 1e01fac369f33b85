# CLIENT-93: a killed `task port-forward` ended a download like a complete one

**Found by** an independent tester of the clients (a model).

**How it showed.** After SIGHUP or SIGKILL, curl exited with 0 and 6 of 100 lines.

**Cause.** The client set the linger time to 0 only on its own failure path, so the kernel closed its sockets normally.

**Fix.** It sets that at the start of each connection, and undoes it at the end of the output, as the worker does.

**Tests.** `TestKillOfTheAgentAndItsRelayDoesNotEndTheInputOfACommand` in `internal/e2e/containers`, which begins with that case.

**Cost.** None.
