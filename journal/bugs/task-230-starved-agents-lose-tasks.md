# TASK-230: the agents of an overloaded machine lost their tasks

Found by the lab on [separate machines](../../docs/internals/machines.md), in release 0.5.0.

**How it showed.** In three runs with 100,000 workers, 0, 1 and 81 tasks moved although no fault was injected, and 170 in a run with service networks. The moves were on one machine of agents, which lost half of its CPU time
and retransmitted 15% of its segments.

**Causes.** The third is from reading the code. The others fit the logs of the script below, but their shares were not measured.

1. A read whose deadline passed while the process was not running failed, even if the peer's data was waiting. The agents then spent their CPU time on handshakes, which packet loss makes slow.
2. A server closed a connection after 6 s of silence, which is a heartbeat that is 4 s late.
3. The kernel kept retransmitting on a connection that the agent had given up. A heartbeat that arrived after the next stream had opened made the manager refuse that stream as a second agent's.
4. A slow agent's lease expires between two heartbeats, so each one said that it reached no manager. Timeouts were extended only if an eighth of the fleet was late, and one machine had a twentieth.

**Fix.** A read that notices its timeout late waits 1 s more. A server keeps a silent worker for 10 s. A connection that has timed out is reset. A worker with two late heartbeats within 30 s has a
heartbeat timeout of 30 s, and 10 minutes to regain its lease. [TASK-241](task-241-flapping-worker-stays-up.md) has since bounded that rule.

**Tests.** `TestStalledProcessReadsAgainBeforeItGivesUpItsPeer`, `TestServerKeepsASilentWorkerForTheHeartbeatTimeout`, `TestConnectionThatHasTimedOutIsReset`, `TestOnlyRepeatedlyLateHeartbeatsExtendAWorkersTimeout`
and `TestWorkerThatIsTooSlowForALeaseKeepsItsTasksForTheOverloadTimeout`.

`scripts/check-starved-agents` gives 100 of 1,000 agents 2% of a core, in bursts up to 2 s apart, and drops 15% of their packets each way. Old and new ran side by side on a busy machine:

| | dials of those agents | workers marked down | checker |
| --- | --- | --- | --- |
| Before | 901, 850, 1,605 | 108, 102, 110 | violations |
| After | 8, 9, 14 | 0, 0, 0 | none |

With a tenth of a core, which is the share on the real machine, the old programs dialed 538 times and lost no task. A first version of the script counted wall time, so other load left the agents almost no CPU time,
and the new programs then lost tasks too: an agent that sends nothing for 10 s, without earlier late heartbeats, cannot be told from a dead one.

**Cost.** A worker that dies while it is overloaded is marked down after 30 s instead of 10 s. One that stays too slow for a lease keeps its tasks for 10 minutes, and their updates wait. A manager counts a silent worker as connected for 4 s longer.

**Verdict of a second reader (a model) on the longer timeouts: a necessary cost.** The manual no longer promises that every silent worker is down after 10 s. A starved worker and a dead one send the same nothing, so the first keeps its
tasks only if the second is marked down later. The extension needs two late heartbeats, and all other workers keep the 10 s. The values of 30 s and 10 minutes are choices. The second also covers a late worker that really reaches only two managers.
