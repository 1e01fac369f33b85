# NET-19: a blocked tunnel does not impair one of two workers

Found by an independent tester of the service networks (a model).

**Trigger.** One of two workers has a blocked tunnel.

**Effect.** It stays `ready`, and gets unreachable tasks.

**Cause.** A worker becomes impaired only if at least two peers are silent.

**Why it is hard.** Two workers cannot tell whose firewall is at fault: a blocked output of one looks like a blocked input of the other. Three designs were rejected.
Impairing both leaves no worker for tasks with networks. Impairing the one that receives nothing does the same if both directions are blocked. A
tie-break can pick the healthy worker, which then restarts no task with a local volume. Both workers name the unreachable peer in `node ls`.

**Failed attempt.** The tie-break was built: of two workers, the one with the higher subnet became impaired. The script below passed. With the other worker's port blocked,
the healthy worker became impaired, and a killed task that was constrained to it stayed pending. Without the change, that task restarted and served its local client. A
firewall between the two gives both workers the same observations whichever of them it belongs to, so no rule on the workers can pick the right one. A fix needs a third
party that uses the tunnel, or an impairment that the scheduler treats as a preference.

**Fix.** At feature level 5 the tie-break sets `WorkerProblem.is_suspected`, which is only a preference. New tasks with networks then gather on one worker, where they reach
each other, and a task that fits nowhere else still starts on the suspected one. Avoiding every worker with a problem was built first, and would have changed nothing: both workers report one.

**Tests.** `TestSuspectedWorkerGetsTasksWithNetworksLast`, `TestOneOfTwoUnreachableWorkersIsSuspected`, and `networks/blocked-tunnel-stays-ready.sh` in `internal/e2e/knownissues/testdata`.
