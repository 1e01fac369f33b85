# TASK-36: a hung containerd hid a container's exit

**Found by:** an independent tester of data safety (a model).

**How it showed:** With containerd paused, a service whose process had died stayed `1/1` for over 130 s.

**Cause:** The driver checked a container's process only after pings had failed, and the engine still responded to them.

**Fix:** The driver checks the main process every 10 s during its wait. If that has been gone for 30 s and the engine still says that the container runs,
the task has failed. The inspection comes first, so that a job keeps its exit code if the engine is only slow to clean up.

**Test:** `TestHungRuntimeDoesNotHideAnExit`.

**Cost and limits:** Two reads in `/proc` for each container every 10 s. A job that completes during such a hang counts as failed. The worker stays
`ready`, so the replacement may be placed on it.
