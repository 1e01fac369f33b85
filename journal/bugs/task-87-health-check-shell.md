# TASK-87: an image's `HEALTHCHECK` runs with its `SHELL`

Found by an independent reviewer of the engine's source (a model).

**Symptom.** An image with `SHELL [..., "-o", "pipefail", "-c"]` and a pipeline as its check was healthy under `docker run`, and was killed as a task.

**Cause.** The driver used the image's `SHELL`. The engine reads that of the container, to which it never copies the image's.

**Fix.** The driver always uses `/bin/sh -c`.

**Test.** `TestHealthCheckOfAnImageIgnoresItsShell`.
