# TASK-229: a move to a worker that has just become `ready` is rejected (open)

Found in [a run of the testers' scripts](../reproduction-run.md) on release 0.5.0. No fix was attempted.

**How it shows.** `volume move` fails with "no usable volume store", and succeeds a moment later.

**Cause.** A worker is `ready` before the managers have committed the report of its store.

**Test.** `TestMoveToAWorkerThatHasNotYetReportedItsStoreIsAccepted` is expected to fail.
