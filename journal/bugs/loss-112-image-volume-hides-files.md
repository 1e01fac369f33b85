# LOSS-112: a new `VOLUME` path below a mount hid the data

**Found by** an independent tester of volumes (a model).

**How it showed.** A service kept its records in `/var/lib/app/db`, inside a mount at `/var/lib/app`. Its next image declared the inner path. The update exited with 0, and the task found 0 of 98 records.

**Cause.** The client compared the targets of mounts only for equality, and added an empty volume.

**Fix.** The client refuses such an update at every feature level. It also checks jobs and temporary paths, where the engine would add an anonymous volume, and reads the previous image to see whether the path is new.
The client knows only the service's current spec, so from level 6 the managers reject a new generated volume below any volume with an instance. That covers a rename and a removal.

**Rejected.** Mounting the outer volume's subdirectory at the inner path needs Docker 26.

**Cost.** A job with volumes asks the registry when its image changes.

**Tests.** `TestNewImageCannotHideTheFilesOfAnOuterMount` and `TestGeneratedVolumeCannotHideTheFilesOfAnOuterOne`.
