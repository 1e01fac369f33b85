# HALT-16: a closed or stalled log stopped a daemon

**Found by:** an independent tester of the agent and its host (a model).

**How it showed:** A manager and an agent died of SIGPIPE when their log's reader exited. With a full pipe, an agent did not reconnect, and was marked
down.

**Cause:** Go ends a program that writes to a closed standard error unless it handles the signal. Each line was written by the goroutine that logged
it.

**Fix:** Both daemons handle the signal. A write waits for 100 ms at most. Later lines are queued, up to 1 MiB, and the number of dropped ones is
logged when the reader returns. A reviewer (a model) found that the error at the exit and the log of a recovered panic still wrote directly. Both now use the queue.

**Test:** `TestClosedLogDoesNotEndADaemon`, `TestStalledLogDelaysADaemonOnlyOnce` and `TestStalledLogBlocksNeitherARecoveredPanicNorTheExit`.

**Cost and limits:** Lines that are queued at the exit are lost. A daemon that fails waits up to 5 s for each line of its error.

**The gateway and the dashboard.** A tester of this fix (a model) found that a gateway that started with a full pipe ignored SIGTERM. Both servers now use the queue
(`TestStalledOutputDoesNotBlockALocalServer`). They wait up to 5 s for each line of their address and token, and no longer fail if that write does.
