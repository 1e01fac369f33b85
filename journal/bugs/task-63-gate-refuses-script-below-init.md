# TASK-63: the gate refused a script without `#!` below `--init`

Found by an independent tester of workers (a model), in 3 of 3 runs.

**Trigger.** The command of a task with `init` is a script without an interpreter line.

**Effect.** The task fails with `exec format error`. 0.3.0 ran it on the host's network, where tasks have had a gate only since [TASK-48](task-48-pending-host-start-runs-twice.md).

**Cause.** `docker-init` uses `execvp`, which passes such a file to `/bin/sh`. The gate called only `execve`.

**Fix.** For a spec with `init`, the agent responds to `ENOEXEC` with a second kind of message, at which the gate executes `/bin/sh` with the script's path and arguments.
Without `init` the start fails, as it does in Docker.

**Test.** `TestShellFallbackRunsAScriptWithoutAnInterpreterLine` fails without the fix. The tester's script passes. The gate for arm64 was run under QEMU.

**Second fix.** An independent tester of the agent (a model) found that the script still failed, in 2 of 2 runs, with `"init": true` in the engine's configuration, because the driver read only the spec.
The fallback now also applies if the gate's parent process is `docker-init`, which costs two reads in `/proc` for each start. `TestDockerDefaultInitRunsAScriptWithoutAnInterpreterLine` fails without it.
