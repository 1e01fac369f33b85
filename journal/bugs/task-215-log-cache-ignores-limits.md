# TASK-215: the limits of the log cache have no effect (open)

Found by an independent tester (a model). With a remote log driver and `cache-max-size=1m`, the engine kept 68 MiB, where the manual said 45 MB.

**Cause.** Docker Engine accepts `cache-max-size`, `cache-max-file` and `cache-compress`, but passes them to its cache with their prefix. The cache then
keeps its default of five files of 20 MB.

**Partial fix.** The manual states 100 MB, and stack files and flags get a notice for the three options.

**Open.** The options still have no effect. The rejection of `cache-disabled` still recommends `cache-max-size`; released feature levels must keep that text.

**Test.** `TestSettingWithoutEffectGetsANotice` checks the notice. `scripts/reproduce TASK-215` runs `log-cache-ignores-limits.sh`, which is expected to fail.
