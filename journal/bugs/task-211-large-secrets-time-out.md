# TASK-211: tasks with over 128 MiB of secrets on one worker failed again and again

Found by an independent tester of limits (a model), in release 0.5.0.

**Trigger.** A worker gets 7 tasks with 64 secrets of 500 KiB each.

**Effect.** Most failed after 30 s with `fewer than two valid shares`, and restarted together.

**Cause.** A secret's timeout included its wait for the worker's 4 MiB/s, and the requests followed the order of a map, so every task lacked some secret.

**Fix.** The requests go out oldest first, and the timeout starts when three managers have been asked, of which two are honest.

**Test.** `TestManySecretsAreRequestedWithinTheManagersLimitAndDoNotTimeOut`.
