# HALT-80: 100,000 workers that start at once fill their managers' links with handshakes (partly fixed)

Found by the lab on [separate machines](../hundred-thousand-agents.md), whose tunnels carry 60,000 to 80,000 packets a second.

**Symptom.** About a tenth of the workers had connected after 150 s. The goal is all within 120 s.

**Cause.** A worker that has just started knows no concentrator, and dials the manager. A handshake that timed out was retried within 1 s, so the link carried mostly handshakes that never finished.

**Fix.** A handshake or a greeting that times out counts as overload. Until its first stream, a worker then backs off for 4 to 40 s. A refused TCP connection keeps the 1 s, and so does an unanswered one unless the previous dial showed overload.

The first version went back to 1 s after every unanswered connection. Once the dials had filled a link, they therefore kept it full: in [one run](../where-the-time-goes.md#all-agents-start-at-once), a manager sent 15.5 million SYN cookies, and had 41% of its workers after 280 s.

**Tests.** `TestOnlyWorkersOfAnOverloadedServerBackOffBeyondASecond`, `TestWorkerThatHasHadAStreamRedialsWithinTheHeartbeatTimeout` and `TestHandshakeThatTimesOutCountsAsDropped`.

**Cost.** An agent that starts while a manager is frozen returns to it up to 40 s after that has ended.

**What remains.** The link of a manager that lacks CPU time as the dials begin still fills with TCP connection attempts. In three starts with the fix, whose worst manager lost 42 to 56% of its CPU time, the honest managers had 32 to 98% of their connections after 180 s,
against 5 to 36% with the first version. Beside a faulty manager, a worker is down until it has reached all three others.

**Test of the remainder.** `scripts/reproduce HALT-80` runs `simultaneous-start-fills-manager-link.py`, which is expected to fail. It models the link with a packet filter, and needs two to four idle cores. It showed the bug in five of seven runs on 0.5.0, so one pass proves nothing.
