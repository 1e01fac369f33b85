# SEC-74: the copies of one command can exceed a key's quota (open)

Stated by its authors (models) as a limit in [TASK-95](task-95-volume-limits.md). No fix was attempted.

**How it shows.** A key with a quota of 64 copies has 60, and deploys a service with 30 new volumes. It then has 90 copies, and further commands with volumes are rejected.

**Cause.** The scheduler creates copies after the command, and does not check quotas.

**Test.** `TestCopiesOfOneCommandStayWithinTheQuota` is expected to fail.
