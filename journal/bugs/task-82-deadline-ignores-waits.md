# TASK-82: the progress deadline fails a healthy update

Found by an independent tester (a model), in release 0.4.0.

**How it showed.** With a stop grace period or a health start period of 15 min, an update was rolled back after 10 min.

**Cause.** A rollout used the bare deadline.

**Fix.** At feature level 5 the deadline grows by the waits that are in effect, and the exit of a stopped task restarts it. Always adding both periods was rejected: it
delays the failure of an update whose old task has long exited.

**Tests.** `TestProgressDeadlineExcludesTheWaitsThatTheSpecPermits` and `TestScaleDownsDoNotPostponeTheProgressDeadline`.
