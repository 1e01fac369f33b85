# HALT-122: an agent that restarted while the managers were frozen was evicted after their return

Found by an independent tester of restarts and paths (a model), also in release 0.5.0.

**Trigger.** An agent with running tasks restarts while the managers accept connections and complete no handshake.

**Effect.** It dialed again up to 40 s after they had continued, and was evicted after 13 s.

**Cause.** The long backoff of [HALT-80](halt-80-dial-storm.md) is meant for new workers, but applied to every process before its first stream.

**Fix.** An agent that has adopted tasks backs off for at most 6 s, like one that has had a stream.

**Test.** `TestRestartedWorkerWithTasksRedialsAFrozenManagerWithinTheHeartbeatTimeout`.

**Cost.** If all agents of a very large fleet restart at once, those with tasks dial an overloaded manager more often. That has not been measured. An agent without tasks still returns up to 40 s late.
