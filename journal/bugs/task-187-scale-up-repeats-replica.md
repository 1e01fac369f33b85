# TASK-187: a scale down and up ran a completed replica again

Found by an independent tester of known leads (a model).

**How it showed.** A scale from 3 to 2 deleted the completed slot, and the scale back to 3 ran it again.

**Cause.** The slot was the only record of its outcome.

**Fix.** From level 6 a job remembers the outcomes of removed slots, as [the design entry](../job-replicas.md) describes.

**Test.** `TestScaleUpRepeatsOnlyReplicasThatCanRunAgain`, `TestExitAfterAScaleDownDecidesWhetherTheReplicaRunsAgain` and `TestNewTaskSpecAndNewRunStartTheRemovedReplicas`.

**Cost.** A scale to 0 and back no longer repeats a job; `job run` does. The service's record grows by at most 1,024 integers.
