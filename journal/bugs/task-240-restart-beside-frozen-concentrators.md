# TASK-240: an agent that restarted beside frozen concentrators was evicted

Found by an independent tester of the workers' connections (a model). It came with the fix of [HALT-80](halt-80-dial-storm.md), and no release has it.

**How it showed.** An agent with tasks restarted while its stored concentrators accepted TCP connections and completed no handshake, because they were frozen or the path dropped large packets. It did not dial the
healthy managers, was evicted, and had its lease after 36 to 43 s, in three runs of three. Release 0.5.0 needed 7 to 8 s.

**Cause.** A handshake that timed out counted as a sign that the whole fleet is starting, and postponed the fallbacks by 20 to 40 s.

**Fix.** An overloaded concentrator closes the connections that have waited too long, and a frozen one closes none. An agent with tasks postpones its fallbacks only once a concentrator of any manager has closed one.
The same three faults then cost 4 s. [TASK-243](task-243-one-reset-postpones-all-fallbacks.md) has since removed that condition, and the postponement with it.

**Test.** `TestFrozenConcentratorsDoNotPostponeTheFallbackOfAWorkerWithTasks`.

**Cost.** In [the model](../starting-a-fleet.md#the-model) of 100,000 agents that restart with tasks, a manager gets about 10,000 dials instead of none, and its link is full for 1 s. All are still connected after 25 s.
That was not run on machines. Ignoring every timeout, whatever the other concentrators did, gave 65,000 dials and 6 s.
