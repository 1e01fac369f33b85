# TEST-44: the volume oracle never cancelled a move that blocked a remedy

**Found by** the volume oracle, in 1 of 15,000 histories at feature level 6 (seed 201015).

**How it showed.** A replica needed other constraints. A move of the same volume waited for a target that the constraints of a running task excluded, so the deploy was rejected, and the oracle reported a stuck slot.

**Cause.** The check was incomplete. The rejection names `volume move --cancel`, which the oracle did not follow.

**Fix.** When no other remedy works, the oracle cancels a move that has stopped no task and says what it waits for, if the rejection of a remedy has advised that. The slot must then still run. A second reader (a model) found that a first version, without that condition, could hide a deadlock.

Seed 303341 of the moves showed another false alarm: the oracle expected a move to wait for the task of a job that had since become a service. It now checks the current mode too.

**Test.** `TestCancellationOfAWaitingMoveReleasesTheRemediesOfOtherReplicas`.
