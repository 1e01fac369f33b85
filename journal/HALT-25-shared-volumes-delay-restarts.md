# HALT-25: Services that share volumes delay other restarts (open)

**Found by** an independent tester of client histories (a model).

**How it showed.** After 900 services with the same 64 volumes were scaled to 1, another service's task did not restart in 140 s. Release 0.3.0 took 1.1 s.

**Cause.** Each placement reads every owner of every mount, and `chargeVolumeCheck` charges for it. One service then uses the backlog budget of a block,
and a restart waits at the end of that queue twice: for the exit and for its timer.

**State.** No fix was tried, for lack of time. It needs an index of owners, or a separate budget for restarts.

**Test.** `TestSharedVolumesDoNotDelayAnotherRestart` in `internal/state/orchestrator` is expected to fail.
