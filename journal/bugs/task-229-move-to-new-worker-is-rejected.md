# TASK-229: a move to a worker that had just become `ready` was rejected

Found in [a run of the testers' scripts](../reproduction-run.md) on release 0.5.0.

**How it showed.** `volume move` failed with "no usable volume store", and succeeded a moment later.

**Cause.** A worker is `ready` before the managers have committed the report of its store.

**Fix.** From feature level 6, a move to a worker that has never reported a store is accepted, and waits for that report. The worker's key stands for the store until then, as after the raise to level 5.
A move with data and without `--to`, as in a drain, takes such a worker if no other is suitable. It stops no task before the report.

**Cost.** A move without data stops its task at once, also for a worker whose agent never reports. If the worker reports a store that the cluster knows already, a move with data is cancelled.
A move without data left its replica down in that case, as an independent tester (a model) found. It is therefore still rejected before the report while a removed worker's store is known.

**Tests.** `TestMoveToAWorkerThatHasNotYetReportedItsStoreIsAccepted`, `TestMoveWaitsForTheFirstReportOfItsTargetsStore` and `TestMoveWithoutDataStopsNoTaskForAWorkerThatMayBringAKnownStore`.
