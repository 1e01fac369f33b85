# TASK-228: beside two failed managers, a worker without a lease stays `ready` (open)

Stated by its authors (models) as a limit in [TASK-25](task-25-worker-without-lease.md). No fix was attempted.

**How it shows.** One manager is down, and a faulty one takes part in commits but does not serve a worker. That worker is `ready`, and gets tasks that it cannot start. These are two faults, and `node ls` warns while a manager is absent.

**Cause.** A lease needs three managers, and the two that still hear the worker do not report it as unresponsive.

**No rule of placement can fix it.** The two honest managers see the same heartbeats whether the worker's paths are broken or the faulty manager has chosen that worker. A rule that acts on them lets
that manager exclude every worker but one, and so choose where new tasks and their secrets go, which P6 forbids. [That rule existed](../rare-failures.md), and the lab steered tasks with it. Forwarding does not help either,
because the faulty manager refuses the forwarded stream too.

**A fix is possible, and was not built.** The worker could get its lease from commits. A manager would put a nonce of the worker into a block, and return the certificate. Its three signatures show that the epoch and the assignment
were current after the nonce was drawn, and the faulty manager could withhold its own only by stopping all commits. That needs a new kind of lease in the worker's guard and in the model, a feature level,
a replacement for the three responses to the read of the assignment, and a certified reply to each such worker within every 6 s.

**Test.** `TestWorkerWithoutALeaseIsNotReadyBesideAnAbsentAndAFaultyManager` is expected to fail.
