# TASK-25: a worker without a lease gets tasks while a manager is down (open)

Found by a developer (a model), and reproduced by an independent tester (a model).

**Trigger.** One manager is down, and a worker cannot reach a second.

**Effect.** The worker is `ready`, and gets tasks that it cannot start.

**Cause.** The witnesses count only the managers that report. The obvious fix lets a faulty manager steer placement: see
[rare-failures.md](rare-failures.md).

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `operations/worker-gets-unstartable-tasks.py` in `internal/e2e/knownissues/testdata` to fail.
