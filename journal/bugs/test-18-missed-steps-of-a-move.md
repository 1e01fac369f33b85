# TEST-18: a test polled for steps of a volume move that lasted two seconds

**Found by** a model, in a run of `internal/e2e/containers` at a load average of 70 to 280 on 32 cores.

**How it showed.** Three of the five subtests for a fault at each step of a move waited for a step that had already ended.

**Cause.** A grace period and bandwidth limits prolonged each step to 2 to 5 s. A late poll missed the step, and a late fault could hit a later one unnoticed.

**Fix.** The test ends each step itself: it lifts the bandwidth limit, or kills the container that ignores its stop signal. Otherwise the steps last 35 s, 10 min and 2 min.

**Tests.** The five tests that call `checkFaultAtEachStepOfAMove` replace the subtests, with the same assertions.
They no longer show that a restarted agent ends a task that was stopping, which `TestTaskThatWasStoppingBeforeARestartIsStoppedAgain` and `TestAdoptedTaskGetsItsStopSignalAndThenIsKilled` do.
