# LOSS-22: a clone with the same boot ID held a lease beside the original

**Found by:** an independent tester of the agent and its host (a model).

**How it showed:** Both agents were ready, every task ran twice, and there was no event.

**Cause:** A manager took a new stream with the same instance ID for a reconnection, and closed the old one. The two agents displaced each other in
turn, and each kept its lease.

**Fix:** Such a stream waits until the old one has closed, or has been silent for the lease duration. If the old one sends a heartbeat, the new one is
refused as a duplicate. A random ID for each process would not have told apart the clones of a running virtual machine, and would have delayed every
restart.

**Test:** `TestSecondStreamOfOneInstanceIsAdmittedOnlyAfterTheFirst`.

**Cost and limits:** An agent whose connection was reset without the manager's knowledge waits until 6 s after its last heartbeat. If two clones reach
restarted managers together, each may get two, and both exit.
