# LOSS-68: a slow registry left an image's `VOLUME` unprotected

**Found by** a model that compared the code with the registry library's requests.

**How it showed.** With 0.8 s for each response, a deploy by digest printed a notice and added no volume. A second deploy printed `unchanged`, and the next task started empty.

**Cause.** One timeout of 3 s covered the credential helper and five or more sequential requests. Later deploys read the image only if it had changed.

**Fix.** The 3 s end at the registry's first response, and exclude the helper. After that response, any failure but 401, 403 and 404 fails the deploy. A later deploy reads
the image again if it replaces the tasks anyway, if none runs, or if the rollout is paused. It does not otherwise: adding the volume would replace a running task, and so
cause the loss. At level 5 the worker fails a task with an unmounted path, so an unread image is never silent.

A field "the paths are unread" in the spec was rejected. Its removal would replace the tasks, and a client that never reads images would not set it.

**Test.** `TestSlowRegistryStillProtectsVolumes`, `TestLaterDeployProtectsVolumesUnlessItKeepsRunningTasks`.

**Cost.** One more read of the image for each update that replaces tasks. Without a registry, such an update waits up to 3 s.
