# TASK-11: a revision that had worked counted as unproven

Found by an independent tester of the orchestrator (a model). A task had been ready for 12 s when its worker was removed. A bad update before the
replacement was ready paused instead of rolling back.

**Cause.** Outside a rollout, only an exit or a scale to 0 recorded that a revision works.

**Fix.** From feature level 4, every stop of a task that has been ready for long enough records it, and a failed health check does not hide it. A
proven revision also stays so while a rollout replaces old tasks that have returned.

**Test.** `TestRevisionStaysProvenWithoutAReadyTask`.

**Cost.** None.
