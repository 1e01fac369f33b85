# TASK-25: a worker without a lease gets tasks while a manager is down (open)

Found by a developer (a model), and reproduced by an independent tester (a model).

**Trigger.** One manager is down, and a worker cannot reach a second.

**Effect.** The worker is `ready`, and gets tasks that it cannot start.

**Cause.** The witnesses count only the managers that report. The obvious fix lets a faulty manager steer placement: see
[rare-failures.md](../rare-failures.md).

**Why it stays.** While one manager is down, a broken path to a second and a second that withholds its replies from chosen workers give the two others the
same heartbeats and reports. A rule that excludes the worker in the first case lets one manager choose placements in the second, which P6 forbids. That rule
existed, and the laboratory steered tasks with it.

**Test.** `TestKnownIssues` expects `operations/worker-gets-unstartable-tasks.py` in `internal/e2e/knownissues/testdata` to fail.

**Independent check.** A second reader (a model) found a gap. The argument shows that no rule of placement can help, but not that the worker must stay without a lease. In the first case, the
second manager is honest and connected to the other two, which could relay heartbeats and its signed replies. The worker already gets assignments from any manager, and secrets from two.
Only the second case, a faulty manager beside a failed one, would remain. Replies are not signed today, so that is a new protocol, and was not built.

**Mitigation.** `node ls` warns while a manager is absent (`TestNodeListWarnsOnlyWhileAManagerIsAbsent`).
