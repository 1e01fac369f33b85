# CLIENT-11: `data:/data:readonly` gave a writable mount

Found by an independent tester of earlier leads (a model). The deploy exited with 0 without a notice, and the container wrote to the volume.

**Cause.** compose-go drops unknown options of the short syntax, and the converter saw only its result.

**Fix.** Such an option is an error that names it. The text is taken from the library's interpolation, which also sees anchors, variables and the
files of `extends`, and is matched with the loaded mounts.

**Test.** `TestUnknownMountOptionIsAnError`.

**Cost.** A stack file with such an option no longer deploys.

**Correction.** A second tester (a model) found that `PYTHONPATH: /lib:/app:.` was refused beside a bind mount at `/app`. A string that a loaded service
still has is no longer taken for a mount. Test: `TestSearchPathIsNotTakenForAMount`.
