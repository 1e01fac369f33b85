# TASK-230: tasks move without a fault during the setup of 100,000 workers (open)

Found by the lab on [separate machines](../../docs/internals/machines.md), in release 0.5.0. No fix was attempted.

**How it shows.** In three runs, 0, 1 and 81 tasks moved although no fault was injected, and 170 in a run with service networks.

**Cause.** It is inferred. The moves that the reports spell out were on one machine of agents, which lost half of its CPU time and retransmitted 15% of its segments. Some of its workers lost their connections, and were taken to be down. With networks, [HALT-129](halt-129-polls-never-back-off.md) may add to that.

**Test.** None. It has shown only on many machines.
