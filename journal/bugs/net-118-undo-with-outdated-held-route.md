# NET-118: with routes on demand, undoing a change of the tunnel cuts off a sender whose agent is stopped

Found by an independent tester of service networks (a model).

**Trigger.** A worker forwards an ingress port, and acknowledges a change of the tunnel. Its agent stops, and the change is undone within a minute of that acknowledgement.

**Effect.** Its requests time out from 4 s after the undo until that minute is over. On real workers, 781 failed before the fix and none after it (one run each).

**Cause.** A receiver fetches a held route once a minute. Its copy still had the acknowledgement from before the change, which equals the setting after the undo, so it did not await the sender.

**Fix.** A worker fetches its held routes again when the tunnel changes.

**Cost and limit.** Each change costs one more fetch of every held route. A poll has 128 routes, so a receiver with many hundreds of senders can switch before it has them all.

**Test.** `TestChangeOfTheTunnelFetchesTheHeldRoutesAgain`.
