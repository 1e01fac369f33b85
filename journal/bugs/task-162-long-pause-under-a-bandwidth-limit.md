# TASK-162: a move with a bandwidth limit stopped its tasks too early

**Found by** an independent tester of moves (a model), who saw pauses of 12 to 13 s. The cause below comes from reading the code, and that run was not repeated.

**Cause.** The tasks stopped after any later pass of at most 8 MiB, which takes 8 s at 1 MiB/s and 128 s at the lowest limit. The last pass then had all changes of that time.

**Fix.** The threshold is at most what the limit admits in one second.

**Rejected.** Lifting the limit for the last pass would saturate the link that the operator wants to protect.

**Second fix.** This entry called a long pause inherent if the tasks change data at over half the limit. A second reader (a model) found that wrong: at a ratio r below 1, each pass is r times the previous one, and only the rule that ended the
passes when they no longer halved prevented that. At 60%, the pause was 36% of the first pass. Under a limit, the passes now continue while they shrink by a tenth, up to 64.

While a converged move waited, as for a job, each pause between passes lasted four times the pass, so above 20% of the limit the passes grew again. The time that the limit takes no longer counts for that pause.

**Cost.** At 89% of the limit, the passes together take nine times the first one.

**What is inherent.** The last pass sends, at the limit, what has changed since the previous one began. If the tasks change data as fast as the limit, no pass is shorter than the previous one, and the pause ends only when their working set is sent.
The bound of 90% approximates that. Repeating the command raises the limit during the move.

**Tests.** `TestLastPassUnderABandwidthLimitTakesAtMostOneSecond` and `TestPassesConvergeIfTheTasksChangeDataAtMostOfTheBandwidthLimit`. Both compute the passes, and move no data.
