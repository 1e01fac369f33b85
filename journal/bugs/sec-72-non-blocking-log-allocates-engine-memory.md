# SEC-72: the log mode `non-blocking` allocated the engine's memory without a grant

Found by an independent tester of the agent and the networks (a model).

**Symptom.** A task with a limit of 32 MiB printed 2 MB of empty lines, and the memory of `dockerd` rose by over 1 GiB.

**Cause.** The fix of SEC-67 accepted any `mode`, and relied on `max-buffer-size`. That size does not bound the engine's memory for short lines.

**Fix.** From feature level 6, any mode but `blocking` needs the grant `log-driver:NAME`. The raise grants it to the services that use one. The default of a worker or an engine remains its operator's choice.

**Test.** `TestUnboundedLogOptionNeedsAGrant`.

**Cost.** A new service with that mode needs an administrator.
