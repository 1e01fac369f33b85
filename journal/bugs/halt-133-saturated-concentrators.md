# HALT-133: saturated concentrators cost a large fleet its leases (partly fixed)

Found by the lab on [separate machines](../slow-machines.md#service-networks-at-100000-workers).

**Symptom.** With 100,000 workers, service networks and 16 slow cores for the concentrators of each manager, the effect p50 was 5 to 13 s, and 3 to 6% of the commands were refused, in three of three runs.
One of those had not converged when its time limit ended it, and one task moved there after an exit that no fault explains, probably [HALT-140](halt-140-overload-fails-tasks-with-secrets.md). Release 0.5.0 did not converge either.

**Cause.** Heartbeats alone leave those machines a third of their time. The start of all tasks takes the rest, and their network then drops packets. Every reaction to that added load:

- A worker closed its connection after 3.5 s of silence. The next one cost handshakes, a complete status and a read, or went to the manager, which thousands of those saturated.
- A trunk ended after 2 s of silence, which restarted all its streams and fetched the whole directory again.
- Polls, statuses and repeated heartbeats continued at their full rates.

**What failed.** Dropping polls before the machine runs out of idle time (4375c349) made endpoints late in smaller fleets, and did not end it. Neither did omitting the fallbacks while three other managers respond (2921a079).

**Fix.** A worker keeps a silent connection until the manager has accepted another, and a trunk lasts for 6 s of silence. On a path with late replies, a worker omits most polls, and sends its statuses with its heartbeats. A concentrator whose
trunk lags drops polls too. [The manual](../../docs/internals/concentrators.md#overload) has the rules, and [the journal](../overloaded-concentrators.md) the runs.

In three runs on concentrators of that speed, every command was applied, no task moved, the longest commit gap was 96 ms, and the effect p99 1.3 s. The old build had 41 s or more.

**Tests.** `TestStalledConcentratorKeepsItsConnectionsAndItsTrunk`, `TestSearchThatDataHasCancelledDoesNotMakeTheNextOneDialTheManager`, `TestCongestedPathsGetFewPollsInTurn`, `TestStatusOnACongestedPathWaitsForTheNextHeartbeat`, `TestConcentratorDropsMostPollsOnlyWhileItsRoundsLag`
and `TestOnlyTrunksRetransmitWithoutBackoff`. `scripts/check-saturated-concentrators` runs the real programs.

**Cost.** For up to 30 s after late replies, a worker's statuses take up to 2.2 s longer, and it polls every 2.5 s instead of every 0.5 s. With 16 cores, 0.8% of the endpoints were late instead of 0.3% (one run each). A worker with late
replies leaves a failed concentrator 2.5 s later. A cut trunk ends 4 s later, so beside a faulty manager its workers lack their leases for up to 25 s instead of 20 s.

**What remains.** Those three runs still had 973, 3,564 and 23,461 lapses of a lease, against 244,000 to 451,000. Most came during the start of all tasks. Agents of 0.5.0 do not reduce their load.
The script still exits with 1: it counts 59 and 85 lapses among 2,000 agents, where the old build had 843, and allows 20.
