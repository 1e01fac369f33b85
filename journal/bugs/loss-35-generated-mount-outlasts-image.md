# LOSS-35: a generated mount could not be removed, and hid other files

**Found by:** an independent tester of containers (a model).

**How it showed:** After an update to an image without the `VOLUME`, tasks read the first image's files, or an empty directory that covered the data of a named
volume. `--mount-rm` exited with 0, and kept the mount.

**Cause:** `ProtectVolumes` restored every generated mount of the current spec, because a stack file does not list them.

**Fix:** `--mount-rm` removes the mount, or is refused while the image declares the path. A new image without the path is refused until the deploy keeps or
removes the mount. Dropping it unasked was rejected: a database whose image only loses its `VOLUME` line would start empty.

**Test:** `TestGeneratedMountIsNeitherKeptNorDroppedAgainstItsImage`.

**Cost and limits:** Such an update needs one more flag. A deploy without the registry keeps the mount.
