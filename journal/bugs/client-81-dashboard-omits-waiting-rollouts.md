# CLIENT-81: the dashboard did not warn of a rollout that waits for a command

Found by an independent tester of the clients (a model). The header omitted a service that awaited its promotion, or that an operator had paused.

**Cause.** Both states had the tone `accent`, which is no problem.

**Fix.** They have the tone `warning`.

**Test.** `TestRolloutThatWaitsForACommandIsAWarning`.
