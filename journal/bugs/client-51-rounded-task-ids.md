# CLIENT-51: JSON readers rounded the task IDs of a large cluster

Found by a developer (a model), in a review of the [wide task IDs](../wide-worker-indexes.md).

**Trigger.** A cluster has had more than 65,536 workers, so its new task IDs are above 2^63. A script reads `--format json`, the gateway or an event export with
JavaScript or `jq` 1.6.

**Effect.** The reader rounded each ID to a multiple of 2,048. The low bits are the worker's index, so the result named no task.

**Cause.** All 64-bit integers were JSON numbers. The tables, the dashboard and the Prometheus targets already had exact text.

**Fix.** A task ID from 2^53 on is a string of the same digits, and the OpenAPI description says so. Strings for all IDs would have a constant type, but would
break every script that compares an ID with 0 or decodes it as an integer, in clusters that never reach that size.

**Test.** `TestTaskIDsSurviveAReaderWithBinary64Numbers`.
