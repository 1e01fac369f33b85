# TASK-215: the limits of the log cache have no effect (open)

Found by an independent tester (a model). With a remote log driver and `cache-max-size=1m`, the engine kept 68 MiB, where the manual said 45 MB.

**Cause.** Docker Engine accepts `cache-max-size`, `cache-max-file` and `cache-compress`, but passes them to its cache with their prefix. The cache then
keeps its default of five files of 20 MB.

**Partial fix.** The manual states 100 MB, and stack files and flags get a notice for the three options.

**Open.** The options still have no effect. The rejection of `cache-disabled` still recommends `cache-max-size`; released feature levels must keep that text.

The cache reads only `max-size` and `max-file`, which the engine rejects for a remote log driver, so no request can set its limits. The engine's current source still passes the options unchanged.
The collector of [LOSS-125](loss-125-log-server-outage-loses-logs.md) could replace the cache, but the output around each live restore would then be missing from `service logs`. A smaller use of the disk is not worth that loss.

**Test.** `TestSettingWithoutEffectGetsANotice` checks the notice. `scripts/reproduce TASK-215` runs `log-cache-ignores-limits.sh`, which is expected to fail.
