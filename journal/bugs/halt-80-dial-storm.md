# HALT-80: 100,000 workers that start at once fill their managers' links with handshakes (partly fixed)

Found by the lab on [separate machines](../hundred-thousand-agents.md), whose tunnels carry 60,000 to 80,000 packets a second.

**Symptom.** About a tenth of the workers had connected after 150 s. The goal is all within 120 s. Two backoffs in release 0.5.0 helped, but
[did not end the collapse](../where-the-time-goes.md#all-agents-start-at-once): the honest managers had 32 to 98% of their connections after 180 s.

**Cause.** A worker that had just started knew no concentrator, and dialed the manager. After a timeout of the TCP connection it did so again within 1 s. It also asked forwarders every 4 s,
and a worker without a lease asked every manager for a succession every 10 s.

**Fix.** The concentrators' addresses are in the join token and in the worker's data directory. Timeouts begin a backoff, and so do failed attempts at the manager's own address and through forwarders. A worker
asks a manager with concentrators less often for a succession. [Starting a fleet](../starting-a-fleet.md) has the design and the measurements.

**Tests.** `TestFleetConnectsWithoutKeepingTheManagersLinkFull`, `TestWrongHintsDelayAWorkerOnlyBriefly`, `TestWorkerLeavesItsFallbackSoonAfterABriefOverload`, `TestRestartedAgentAndJoinTokenKnowTheConcentrators`,
`TestJoinStoresTheConcentratorsOfItsToken` and `TestWorkerAsksAManagerWithConcentratorsLessOftenForASuccession`. `scripts/check-simultaneous-start` runs the real programs.

**Cost.** Stored addresses that drop packets delay an agent's start by 5 s, and ones that accept a connection and then hang by 20 to 55 s. After a partition, an agent that has had neither tasks nor a stream can be in a backoff of
up to 6 s, or 10 s without concentrators. If a manager returns from a long outage without its concentrators, its workers follow within 20 s instead of 1 s.

**What remains.** An agent with tasks keeps its short backoffs, because a longer one could get it evicted ([HALT-122](halt-122-restarted-agent-backs-off.md)). If a whole fleet of those restarts without stored
addresses, which happens only at the upgrade from 0.5.0, the model's link is still full after 5 minutes. `TestFleetWithTasksConnectsWithoutHints` is expected to fail. Joins also go to the managers themselves, and 100,000 at once were not tried.

**Verdict of a second reader (a model) on the interval of successions: a cost of the fix.** Every 10 s, 100,000 workers would bring each manager 10,000 handshakes a second, on the link that the fix relieves. The signatures that a succession needs are
unchanged, and so is the interval without concentrators. With the recommended eight it is 90 s, and with the limit of 16 it is 170 s, which come out of a restore's grace period of 5 minutes.
