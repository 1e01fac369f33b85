# HALT-123: concentrators that were retired while they were cut off got a healthy worker evicted

Found by an independent tester of restarts and paths (a model), as a gap in the fix of [HALT-115](halt-115-concentrators-without-trunks.md).

**Trigger.** The trunks of two managers are cut, and those restart without their `--concentrator` flags.

**Effect.** The concentrators never got the refusal, held their workers for 20 s, and those were evicted.

**Cause.** A starting manager suspended the timeouts only while a concentrator of its new list was missing.

**Fix.** A manager that has concentrators, or had them in its previous run, suspends the timeout of each worker until its first heartbeat, for up to 20 s. An empty file in the data directory records the previous run.

**Test.** The case `cut and retire` of `TestWorkerIsNotMarkedDownWhileThreeConcentratorsHoldItWithoutTrunks`.

**Cost.** After two such managers have restarted, a worker that was dead already is evicted up to 20 s later.
