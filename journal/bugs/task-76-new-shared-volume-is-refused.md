# TASK-76: a second worker refuses a plugin's new shared volume (open below level 5)

Found by an independent tester of containers (a model), in two forms.

**Trigger and effect.** The first deploy of a shared volume has tasks on two workers. The slower one fails with "it exists and was not created by a worker", and with the restart condition `none`
never runs (4 of 4 runs). Or the task that creates the volume cannot start, as with a mistyped command. Other workers then refuse the volume until a task has run on the first (2 of 2).

**Cause.** Only the engine that creates a plugin's volume has its labels. Other workers need the assignment's adopted bit, which `IsVolumeAdopted` sets only after a task has run with the volume.

**Failed attempt.** Setting the bit for any claim on a shared volume, confirmed or not, made the script of the first form pass. It also disabled the ownership check: with a volume that was created by hand
and two replicas, the second replica ran on it because of the first one's claim. The unchanged code refused both. The attempt was discarded.

**Fix,** from level 5. Each task adopts a shared volume that has a plugin or a device, whatever its labels. The cost is that of the failed attempt: a service with the grant of
that driver, which permits any options, can use a volume of that name that was created by hand, without declaring it external. A plain local volume with the scope shared keeps the check. Below level 5, run one task with the volume first.

**Test.** `TestSecondWorkerAcceptsANewSharedVolume` passes for level 5, and is expected to fail for level 4.
