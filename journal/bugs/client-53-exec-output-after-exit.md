# CLIENT-53: `task exec` lost the end of the output, and exited with 0

Found by the feature's author (a model), before any release.

**Trigger.** The process exits while all buffers before the operator are full, and the operator then reads nothing for 2 s. With Docker Engine 20.10, that took about 3.4 MiB of unread output.

**Effect.** One of 22 outputs of different sizes had 3,461,120 of its 3,571,712 bytes. The exit code was 0.

**Cause.** The agent passed backpressure on to the engine, which discards what it has not read from the process's pipes 2 s after the exit.

**Fix.** The agent checks every 200 ms whether the process has exited, and then reads the rest of the output into memory.

**Test.** `TestTaskAccess`, `TestExecOutputIsDrainedOnlyAfterTheExit`.

**Cost.** Up to 4 MiB for each session whose process has exited. [CLIENT-63](client-63-exec-output-after-a-pause.md) covers an agent that is itself paused for those 2 s.
