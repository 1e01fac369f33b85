# TASK-190: `job run` succeeded although a scale or an update had killed its tasks

Found by an independent tester of recorded histories (a model).

**How it showed.** A scale from 3 to 1 killed two replicas of the run, and an update killed all. The run was recorded as succeeded, and the CLI and the gateway reported that.

**Cause.** Only a scheduled run had a fixed revision and count. Any other run followed the service, and was judged by the slots that were left.

**Fix.** From level 6 `endChangedRun` ends the run as `replaced`, in the turn that would stop its first task.

**Test.** `TestRunWhoseTasksACommandStopsIsNoSuccess`.

**Cost.** None.
