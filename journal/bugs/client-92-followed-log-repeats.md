# CLIENT-92: after a restart of the agent, `service logs --follow` repeated or skipped lines

Found by an independent tester of the clients (a model), in release 0.5.0.

**How it showed.** The engine had dropped its oldest file since the first read, and the agent restarted. A follower printed 8,330 old lines again.

**Cause.** A new agent truncated the log and copied from the engine's oldest remaining message, so all offsets shifted.

**Fix and test.** Those of [LOSS-140](loss-140-agent-restart-erases-copied-logs.md), which has the same cause. The tester's script passed with that fix, in one run. No test follows a log across the restart.
