# TASK-162: a move with a bandwidth limit stopped its tasks too early

**Found by** an independent tester of moves (a model), who saw pauses of 12 to 13 s. The cause below comes from reading the code, and that run was not repeated.

**Cause.** The tasks stopped after any later pass of at most 8 MiB, which takes 8 s at 1 MiB/s and 128 s at the lowest limit. The last pass then had all changes of that time.

**Fix.** The threshold is at most what the limit admits in one second.

**Rejected.** Lifting the limit for the last pass would saturate the link that the operator wants to protect.

**What is inherent.** The last pass sends, at the limit, what the tasks have changed during the previous pass and their shutdown. The passes also end if they no longer halve, so tasks that change data
at over half the limit pause for longer. Repeating the command raises the limit during the move.

**Test.** `TestLastPassUnderABandwidthLimitTakesAtMostOneSecond`.
