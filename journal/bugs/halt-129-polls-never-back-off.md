# HALT-129: an agent that lacks CPU time falls behind, because its polls never back off (open)

Found by the lab, in release 0.5.0.

**How it shows.** With 1,250 lab agents on part of one core, the effect p99 was 21 s and 2,301 tasks moved. Without service networks it was 1.0 s, and none moved.

**Cause.** Polls of the directory come from a timer, whatever the load, and take half of a lab agent's CPU time. A real agent needs about 0.2% of a core.

**What failed.** [Two versions of a backoff](../overloaded-agents.md) delayed endpoints after brief overloads, and the one that was tried against the evictions did not prevent them.

**Test.** None yet. The lab shows it on one machine, with its agents confined by `taskset`.
