# NET-124: after one short interruption, a worker learned of endpoints late for 20 s

**Found by** an independent tester of the fixes (a model). The fix of [HALT-133](halt-133-saturated-concentrators.md) had caused it, and no release has it.

**How it showed.** A worker could not reach the managers for 2.8 s. Until 17 s later, over a hundred of its requests failed in start-first updates with a stop delay of 1 s.

**Cause.** Each late reply made its path count as congested for ten times its delay, so the worker sent only a fifth of its polls.

**Fix.** A first late reply counts for 2 s. Only that of a heartbeat which was sent afterwards counts for longer.

**Test.** `TestOneInterruptionDoesNotSlowThePollsAfterIt`. The tester's script then had no failure in 1,646 requests (one run).

**Cost and limits.** In a real overload, a worker can return to its full rate once before it stays slow. The runs with 100,000 workers preceded this change. Two interruptions within 30 s still slow the polls.

The same tester found another cost of that fix, which remains. If a worker's links to two sites fail within 30 s after recurring late replies, it has its lease again after 10 to 16 s instead of 7 to 8 s. No task moved.
