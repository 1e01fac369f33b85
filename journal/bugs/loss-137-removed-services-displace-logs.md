# LOSS-137: the logs of purged services displaced that of a task that had just stopped

**Found by** an independent tester of the clients (a model).

**How it showed.** After 260 one-line jobs on a worker, the log of a stopped task was deleted at once, without a warning.

**Cause.** Each log counted as at least 1 MiB and never aged. The victim was from the service with the most bytes, which was always the new log.

**Fix.** The count and the bytes have separate limits, and the count is 1,024. Logs that are older than 24 hours go first, and the newest never does. Output
that the limit of bytes displaces leaves a line that marks the gap.

**Tests.** `TestLogsOfPastServicesDoNotDisplaceRecentOnes` and `TestDisplacedOutputLeavesAGap` in `internal/worker/driver/logstore`.

**Cost.** Up to 768 more small files on a worker. A log that the limit of the count deletes leaves no mark.
