# TASK-228: beside two failed managers, a worker without a lease stays `ready` (open)

Stated by its authors (models) as a limit in [TASK-25](task-25-worker-without-lease.md). No fix was attempted.

**How it shows.** One manager is down, and a faulty one takes part in commits but does not serve a worker. That worker is `ready`, and gets tasks that it cannot start. These are two faults, and `node ls` warns while a manager is absent.

**Cause.** A lease needs three managers, and the two that still hear the worker do not report it as unresponsive.

**Test.** `TestWorkerWithoutALeaseIsNotReadyBesideAnAbsentAndAFaultyManager` is expected to fail.
