# TASK-246: a worker's return resets the restart count of its slots (partly fixed)

**Found by** the workload histories, and taken for a false alarm. A second reader of the checker (a model) then showed it on the real programs. Release 0.5.0 has it too.

**How it shows.** A service or job with `--restart-max-attempts 2` runs its third attempt. Its worker is evicted and returns, and the slot then fails 5 or 6 times instead of 3.

**Cause.** A slot that took back its evicted task was built anew, without its restart state. The same happened when a drain or a move was cancelled.

**Fix.** From level 6, the slot keeps that state unless its revision changes. The checker's exemption is gone, and 4,000 histories passed without it.

**What remains.** A global service's task that fails just after its worker's return counts as a victim of the outage. It is replaced, and its slot begins a new count instead of getting one more attempt.
The tester's script therefore still exits with 1, for that one of its five cases. No fix was attempted.

**Tests.** `TestReturnOfAWorkerKeepsTheRestartCountOfASlot` fails without the fix. `TestReturnOfAWorkerKeepsTheRestartCountOfAGlobalSlot` is expected to fail.

**Cost.** None.
