# NET-116: an agent that exits during a hold sends the stop signal at once

Found by an independent tester of service networks (a model). No release has the bug.

**How it showed.** An agent got `SIGTERM` 3 s into a [hold](../stop-holds.md) of 10 s, as in a rolling upgrade. Its tasks got their stop signal 0.1 to 0.3 s later, in 5 of 5 rounds, although no sender had confirmed their removal.

**Cause.** The end of the agent's context ended the wait as a confirmation does, and the agent runs passes until its streams have closed.

**Fix.** A wait that ends with the agent releases nothing. The next agent begins the hold again, as it does after `SIGKILL`.

**Test.** `TestAgentThatExitsDuringAHoldSendsNoStopSignal`.
