# TASK-243: one closed handshake got a restarted agent evicted

Found by an independent tester of networks (a model). It came with the fix of [HALT-80](halt-80-dial-storm.md), and no release has it.

**How it showed.** An agent with tasks restarted beside frozen concentrators, and one of those was killed 2 s later. The agent had its lease after 31 to 37 s, and was evicted, although it could reach all managers (three runs of three).

**Cause.** The fix of [TASK-240](task-240-restart-beside-frozen-concentrators.md) took a connection that a concentrator closes after a wait for the sign of a starting fleet, and postponed the fallbacks to all managers by 20 to 40 s.
A killed concentrator, a faulty manager's or a load balancer gives the same sign.

**Fix.** No sign postpones the first fallback of an agent with tasks. A slow concentrator only makes it wait 10 s before it dials the manager a second time.

**Test.** `TestClosedHandshakesDoNotPostponeTheFallbackOfAWorkerWithTasks`.

**Cost.** In [the model](../starting-a-fleet.md#the-model) of 100,000 agents that restart with tasks, each dials each manager about once, and its link is full for 7 to 8 s instead of 1 s. Without the 10 s, that was 10 to 11 s. All are connected
after 29 s instead of 25 s. That was not run on machines.
