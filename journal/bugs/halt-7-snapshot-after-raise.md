# HALT-7: No manager could restart from its snapshot after the raise to level 3 (open below level 5)

**Found by** a reviewer (a model), with a richer generator of histories.

**How it showed.** A worker had changed its runtime, and still had a container task in the state at the raise. Every later snapshot loaded to another
assignments root than its checkpoint's, and all four managers exited at their next start.

**Cause.** The raise published endpoints only for the tasks of container workers. The load of a snapshot publishes all.

**Fix.** The raise to level 4 publishes every task, service and route again. The raise to level 3 cannot change, because logs of release 0.3.0 are replayed.
No record says which tasks it has skipped, so a level-3 snapshot whose root differs is searched for them: first the oldest tasks of workers without the
container runtime, then every subset of 12 candidates, then the former with the oldest stopping tasks of other workers, and last every subset of up to 12
workers with their tasks from before each time of a change.
The certified root decides, so a wrong guess is never used.

**Tests.** `TestSnapshotOpensAfterTheRaiseToLevel3HasSkippedTasks`, `TestSnapshotOpensAfterTheRaiseHasSkippedSomeWorkersWithManyTasks` and `TestRaiseToLevel4PublishesWhatASnapshotLoads`.

**Cost and limit.** A level-3 snapshot that has really diverged is refused after up to 4,096 further trials, plus one for each task on such a worker, and
one for each time at which stopping tasks last changed. The subsets of workers add trials with up to a million tasks in total. The
search can miss beyond that, or if over 12 workers have candidates and only some were skipped. The raise to level 4 ends that state.

**Expected failure.** `TestSnapshotOpensAfterTheRaiseHasSkippedSomeOfManyWorkers` shows a miss of the search.
