# LOSS-69: of two mounts with one target, the first was dropped

**Found by** a model that tried the bug reports of other orchestrators.

**How it showed.** A mistyped target replaced a data volume without a notice. A port in both modes, `test` with `disable`, and `cpus` beside `deploy.resources` were resolved silently too.

**Cause.** compose-go keeps the last entry of each identity before validation, because it uses one function for overrides and for a single file. The flags used the same replacement for
a list of the service and for one command line.

**Fix.** Each document, also of an extended file, is checked for two different entries with one identity. An override in a later file is still no contradiction. Flags refuse two values of one
key, and options such as `src=a,source=b`. From level 5 the managers reject two values of a variable or a ulimit, and a capability that is added and dropped.
In a stack file that last case keeps Docker's documented result, with a notice, as does `restart` beside `restart_policy`.

**Test.** `TestContradictoryAndUnsupportedKeysAreRefused`, `TestContradictoryAndUnsupportedFlagsAreRefused`, `TestContradictorySettingsAreRejected`.

**Cost.** Each file is parsed once more. A file that lists a variable twice with different values no longer deploys.
