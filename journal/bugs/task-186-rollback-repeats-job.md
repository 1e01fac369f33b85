# TASK-186: an automatic rollback ran a completed job again

Found by an independent tester of orchestration (a model).

**How it showed.** Version 1 had completed, and version 2 failed under the failure action `rollback`. The versions ran in the order 1, 2, 1, and the job ended as complete.

**Cause.** A rollback treated a job like a server, and a slot remembers only the revision that ran last.

**Fix.** From level 6 the update pauses, and its message names the command that runs the earlier revision. Under the condition `none`, a manual rollback must name its revision.

**Test.** `TestFailedUpdateOfAJobDoesNotRollBack`.

**Cost.** A script that rolls such a job back needs `--to-revision`.
