# TASK-241: a worker that was mostly unreachable was never marked down

Found by an independent tester of the workers' connections (a model). It came with the fix of [TASK-230](task-230-starved-agents-lose-tasks.md), and no release has it.

**How it showed.** After two interruptions of 4 s, a worker's link was down for 20 of every 25 s. The worker was not marked down in 100 s, in two runs of two. Release 0.5.0 evicts it 13 s into the first long outage.

**Cause.** A gap of any length counted as a late heartbeat, so each outage renewed the heartbeat timeout of 30 s for the next one.

**Fix.** After a gap of 10 s or more, late heartbeats do not extend the heartbeat timeout for 10 minutes. Counting only the gaps below 10 s, which was not built, is no bound: two short gaps between the outages would renew the extension.
The longer timeout for a missing lease stays, because a starved agent can have a long gap at each manager in turn.

**Two more extensions were too wide.** The tester saw both in the code. Unit tests confirmed them, and they were not reproduced with the real programs.

| Mistake | Fix |
| --- | --- |
| A faulty forwarder could delay a worker's heartbeats, so that the target took the worker for overloaded. If the forwarder also withheld its own report, a worker without a lease kept its tasks for 10 minutes. | A heartbeat says that its stream is forwarded (`is_forwarded`), and its gap then extends nothing. The managers that hear an overloaded worker directly still protect it. |
| One forwarded connection that was refused for the rate gave every worker a minute to regain its lease ([HALT-120](halt-120-cut-site-asks-no-forwarder.md)). | Only the refused worker keeps that minute. The others have it until 10 s after the last refusal, because the forwarder does not know the keys of the handshakes that are still waiting. |

**Tests.** `TestMostlyUnreachableWorkerIsReportedInEachOutageAfterTheFirst`, `TestOnlyRepeatedlyLateHeartbeatsExtendAWorkersTimeout`, `TestForwarderThatDelaysHeartbeatsExtendsNoTimeout`,
`TestWorkerReachesAThirdManagerThroughAnotherUntilItsPathReturns` and `TestOneForwardingRefusalExtendsOnlyTheRefusedWorkersTimeoutToAMinute`. The second had expected the renewal after a gap of 20 s.

**Cost.** An overloaded agent that is silent for 10 s twice within 10 minutes is marked down, as in 0.5.0. The first outage of a worker with late heartbeats is still tolerated for 30 s, because it looks like an overload.

**What remains.** An agent of 0.5.0 does not set `is_forwarded`. As in 0.5.0, a faulty manager that forwards the connections of most workers can delay their responses, which the target takes for an overload of its own link.
Ignoring those delays would take the protection from a large site behind an honest, busy forwarder.
