# TASK-200: a rollback after the rotation of a secret changed nothing

Found by an independent tester of orchestration (a model), in release 0.5.0.

**Trigger.** A release, then `secret update`, then `service rollback`.

**Effect.** The command exited with 0, and the same tasks kept running.

**Cause.** The target was the revision before the rotation. With the secret versions that last worked, it equals the current spec.

**Fix.** At level 6 that rollback is rejected, as one after a scale is, because the operator may mean the release or the rotation. The message names the command for each. New registry credentials count as a rotation.

**Test.** `TestRollbackAfterARotationNamesTheEarlierRelease`.

**Cost.** The operator needs `--to-revision`.
