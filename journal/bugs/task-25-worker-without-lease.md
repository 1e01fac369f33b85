# TASK-25: a worker without a lease gets tasks while a manager is down

Found by a developer (a model), and reproduced by an independent tester (a model).

**Trigger.** One manager is down, and a worker cannot reach a second.

**Effect.** The worker is `ready`, and gets tasks that it cannot start.

**Cause.** The witnesses count only the managers that report. The obvious fix lets a faulty manager steer placement: see
[rare-failures.md](../rare-failures.md).

**No rule of placement helps.** While one manager is down, a broken path to a second and a second that withholds its replies from chosen workers give the two others the
same heartbeats and reports. A rule that excludes the worker in the first case lets one manager choose placements in the second, which P6 forbids. That rule
existed, and the laboratory steered tasks with it.

**Fix.** A second reader (a model) saw that the worker need not stay without a lease, because the second manager is connected to the other two. A worker that lacks exactly one
manager for its lease now asks one of the other two to forward a TCP connection to it, and runs its usual TLS over that. The dispatcher, the guard and the witnesses are unchanged.
Signed heartbeat replies were the alternative. They would have needed relayed reads, status and secrets too, and a signature for each reply.

A forwarder that kept the connection would control two of the worker's streams, and so its lease. The worker therefore returns to the direct path within 6 s of its repair.

**What remains.** With one manager down, a second that is faulty, or that no other reaches either, still leaves a worker without a lease. Those are two faulty managers, beyond
P5. `node ls` warns while a manager is absent (`TestNodeListWarnsOnlyWhileAManagerIsAbsent`). A manager forwards at most 1,024 connections, so a larger group of such workers is served only in part.

**Tests.** `TestWorkerReachesAThirdManagerThroughAnotherUntilItsPathReturns`, `TestSpliceWaitsForASlowReaderAndDeliversEveryByte` and `TestSpliceEndsAStreamThatIgnoresTheWindow`.
