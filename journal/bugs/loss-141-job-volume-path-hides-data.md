# LOSS-141: a `VOLUME` path of a new job hid the data of its outer mount

**Found by** an independent tester of volumes and moves (a model), as a gap in the fix of LOSS-112.

**How it showed.** A job had records in `/data/db`, inside a mount at `/data`. It was renamed, or removed and deployed again, with an image that declares the inner path. It exited with 0, and had found 0 of 39 records.
A new backup job beside a database saw an empty directory in the same way.

**Cause.** The client compared a job's image only with the mounts of its current spec. The managers check generated volumes, which a job never has.

**Fix.** The client refuses a job whose image declares a path without a mount below a mount that is new, or has another source. That needs no feature level.

**Cost.** The client cannot see whether the volume has files at that path, so the first deploy of such a job needs a mount there too. A new job with volumes asks the registry for its image's paths.

**Test.** `TestImageOfAJobCannotHideTheFilesOfANewMount`.
