# CLIENT-69: after a pause of the agent, `task exec` failed although its output was complete (partly fixed)

Found in the trial of the fix for [CLIENT-63](client-63-exec-output-after-a-pause.md) (by a model), before any release.

**Trigger.** The agent is paused for 2 s while a process exits with 0.5 to 1.4 MB of unread output.

**Effect.** The exit code was 125, and the command's own code was lost. In 9 of 10 such errors the output was complete.

**Cause.** Only the agent read from the engine, so after a pause it could not know whether the engine had discarded output.

**Fix.** The relay of [LOSS-105](loss-105-agent-crash-ends-exec-input.md) reads the output, and drains it at the exit. A pause of the agent now loses nothing and causes no error.

**Test.** `TestPauseOfTheAgentLeavesTheOutputOfACommandComplete`.

**What remains.** The rule of CLIENT-63 remains in the relay, for a pause of the relay itself or of the whole machine. The engine does not say whether it has discarded output, so that error can still be a false alarm
(`TestCompleteOutputAfterAPauseOfTheRelayIsNoError`, which is expected to fail).
