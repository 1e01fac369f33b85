# HALT-80: 100,000 workers that start at once fill their managers' links with handshakes (partly fixed)

Found by the lab on [separate machines](../hundred-thousand-agents.md), whose tunnels carry 60,000 to 80,000 packets a second.

**Symptom.** About a tenth of the workers had connected after 150 s. The goal is all within 120 s.

**Cause.** A worker that has just started knows no concentrator, and dials the manager. A handshake that timed out was retried within 1 s, so the link carried mostly handshakes that never finished.

**Fix.** A handshake or a greeting that times out counts as overload. Until its first stream, a worker then backs off for 4 to 40 s. A refused or unanswered TCP connection keeps the 1 s.

**Tests.** `TestOnlyWorkersOfAnOverloadedServerBackOffBeyondASecond`, `TestWorkerThatHasHadAStreamRedialsWithinTheHeartbeatTimeout` and `TestHandshakeThatTimesOutCountsAsDropped`.

**Cost.** An agent that starts while a manager is frozen returns to it up to 40 s after that has ended.

**What remains.** One run with the fix connected nearly all workers in about 157 s, but not all were up after 265 s.
