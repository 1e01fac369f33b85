# LOSS-138: a restore gave all replicas a failed or unpromoted revision

**Found by** an independent tester of undo and jobs (a model).

**How it showed.** A `secret update` to a bad value paused, and 3 of 4 replicas kept the working one. After `service rm` and `service restore`, none ran, and
`service rollback` found no earlier revision. The restore of a service with a canary started the unpromoted revision in all replicas, and exited with 0.

**Cause.** The tombstone held the newest spec, and so protected only the secret versions of that.

**Fix.** From feature level 6, the tombstone holds the spec that a new replica would have got, by the rule of a scale-up. If that is not the newest, the restore
is rejected and names the unfinished update. With `--accept-losses`, all replicas get the spec and the secret values from before it.

**Test.** `TestRestoreNamesAnUnfinishedUpdateAndReturnsTheRevisionBeforeIt` in `internal/state`.

**Cost.** The spec of the unfinished update is lost, and the operator has to deploy it again. The tombstone has a new field.
