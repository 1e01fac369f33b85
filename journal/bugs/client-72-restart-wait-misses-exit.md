# CLIENT-72: `task restart` exited with 0 although its replacement had exited

Found by an independent tester of the clients (a model), in release 0.5.0.

**Trigger.** The replacement of a container that is never restarted fails after 3 s, or its agent stops responding after the start.

**Effect.** The command exited with 0.

**Cause.** Its observer took a silent watch for a running task, and had its own stability period.

**Fix.** It uses `stabilityCheck` and `getStabilityPeriod`, as the wait for a service does.

**Test.** `TestRestartFailsIfItsReplacementExitsDuringAnOutage`.

**Cost.** The command reads the service once more, and waits for the confirmation.
