# TASK-36: a hung containerd hid a container's exit

**Found by:** an independent tester of data safety (a model).

**How it showed:** With containerd paused, a service whose process had died stayed `1/1` for over 130 s.

**Cause:** The driver checked a container's process only after pings had failed, and the engine still responded to them.

**Fix:** The driver checks the main process every second during its wait. If that has been gone for 30 s and the engine still says that the container runs,
the task has failed. The inspection comes first, so that a job keeps its exit code if the engine is only slow to clean up.

**Second fix:** An independent tester of containers (a model) showed that the worker stayed `ready`, and kept new tasks. Every 10 s the driver now asks the engine for its
version, which includes that of containerd. A timeout counts as a failed ping.

**Test:** `TestHungRuntimeDoesNotHideAnExit` and `TestHungRuntimeCountsAsAMissingEngine`.

**Cost and limits:** Two reads in `/proc` for each container every second. A job that completes during such a hang counts as failed.
