# LOSS-27: the data in an image's `VOLUME` path is removed with its task (open below level 5)

**Found by:** a developer (a model), by reading the code.

**How it showed:** A database without a mount started empty after each crash and update.

**Cause:** The engine creates an anonymous volume for the path, which belongs to one task. The managers cannot see the image's paths.

**Fix:** The command line and the gateway read the paths when they resolve the image, and mount a named volume for each slot there.
[unsafe-defaults.md](../unsafe-defaults.md) compares the options. Paths in `/tmp`, `/run` and `/var/cache` get none, since stateless servers often declare
them. An independent tester of containers (a model) found that a mount that stopped being disposable got no volume, and it now does.

**Test:** `TestVolumesOfAnImageAreProtected`, and `TestDataAtAVolumePathOfTheImageOutlastsItsTask` on a real engine.

**Cost:** Such a replica is pinned: it blocks a drain, waits for a worker that is down and updates stop-first, until the path is declared disposable. Its
volume outlasts the service. Each new image costs the client one pull of its manifest and configuration.

**Second fix:** Where no such volume exists, the agent no longer removes the anonymous one with the container, unless it is empty. It labels the volume and logs
its name. A restart loop would fill the disk, so from the fourth volume of a slot only runs of 10 minutes or more keep theirs. Giving the volume to the next
task was rejected: nothing pins the slot, so old data could return after two moves, and a job would find the files of its last run.
`TestDockerKeepsTheDataAtAVolumePathOfTheImage` shows it on a real engine. The kept volumes use disk space until someone prunes them.

**Third fix:** That tester deployed an unchanged stack with a client of 0.3.0, which dropped the generated mount. From level 4, the managers reject that while the image's
tag stays (`TestDeployOfTheSameTagKeepsItsGeneratedVolume`). With another tag they cannot know whether the path is still declared.

**Fourth fix:** An independent tester of workers (a model) found two gaps in the labels of the second. A path with an anonymous mount, such as `volumes: [/data]`,
got none, so its data was deleted. A relative `VOLUME data` got none either, so a restart loop kept every volume. Both now have labels, and the agent removes the
hidden volume that the engine adds for a relative path (`TestDockerKeepsTheDataOfAnAnonymousMountAtAVolumePath`, `TestDockerLimitsTheKeptVolumesOfARelativeVolumePath`).
A container of 0.3.0 does not record a mount's scope, so even its disposable volume at such a path is kept (`TestUnlabeledImageVolumesAreRecognized`).

**Tried and rejected:** A prototype let the agent mount a volume named after the slot at each such path. On two real workers, the data outlasted a crash and a stop-first update.
A start-first update then moved the slot, which started empty. After a drain brought it back, it served the first worker's outdated data without a message. The agent also cannot tell
a job from a service. A fix needs the managers to pin the slot.

Two more ideas were rejected without a prototype. The client could read the paths from its own machine's engine, but an unresolved tag may name another image on the workers, whose files
the mount would hide. The managers could pin every slot with an unresolved image, but stateless services would then block drains and not fail over.

**Fifth fix,** from level 5: the worker fails a task of a new revision whose image declares such a path without a mount, before it has written anything. The message names the
remedies. A worker thus needs to report no path, and a faulty one can pin no slot (`TestDockerFailsACheckedTaskWithAnUnprotectedVolumePath`,
`TestTaskWithAnUnprotectedVolumePathFailsBeforeItRuns`).

**What remains:** A revision from before level 5 keeps running without the mount, and its next task starts empty. Failing it would stop the service, and adding a mount
would replace the task, and itself lose the data. `TestVolumesOfAnUnresolvedImageAreProtected` is expected to fail.
