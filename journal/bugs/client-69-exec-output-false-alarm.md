# CLIENT-69: after a pause of the agent, `task exec` failed although its output was complete (partly fixed)

Found in the trial of the fix for [CLIENT-63](client-63-exec-output-after-a-pause.md) (by a model), before any release.

**Trigger.** The agent is paused for 2 s while a process exits with 0.5 to 1.4 MB of unread output.

**Effect.** The exit code was 125, and the command's own code was lost. In 9 of 10 such errors the output was complete.

**Cause.** Only the agent read from the engine, so after a pause it could not know whether the engine had discarded output.

**Fix.** The relay of [LOSS-105](loss-105-agent-crash-ends-exec-input.md) reads the output, and drains it at the exit. A pause of the agent now loses nothing and causes no error.

**Test.** `TestPauseOfTheAgentLeavesTheOutputOfACommandComplete`.

**What remains.** The rule of CLIENT-63 remains in the relay, for a pause of the relay itself or of the whole machine. The engine does not say whether it has discarded output, so that error can still be a false alarm
(`TestCompleteOutputAfterAPauseOfTheRelayIsNoError`, which is expected to fail).

**Why no rule can be exact.** This argument comes from reading the source of Docker Engine 20.10. The engine stops reading a process's output while its buffer has 1,000,000 bytes, and drops what it has not read 2 s after the exit.
Let B be the number of bytes that this buffer and the socket take while the relay is paused, and compare two runs:

1. The process writes B bytes and one more, and exits at time T. The engine drops the last byte, and logs the exit at T + 2 s.
2. The process writes the same B bytes, and exits at T + 2 s. The engine drops nothing, and logs the exit at once.

After the pause, the relay gets the same bytes, the same end of the stream, the same exit code and the same event with the same time. The engine states neither the time of the exit nor a count of bytes, and a paused process has observed neither.
A rule that accepts the second run therefore accepts the first, which would be a silent loss. An end marker that the relay writes to the process's pipe does not help, because the engine drops that marker in both runs.
Only a program in the container, in the path of the output, could count the bytes.

The argument covers B bytes or more. The errors from 500,000 bytes up to B are a margin for an engine that is slow to refill its buffer, and for other sizes of that buffer.
