# TOOL-33: the removal of a large stack or service could not be undone

**Found by** an independent tester of the limits (a model).

**How it showed.** The restore of a service with 64,000 volumes was rejected with "deploy fewer services or replicas", and that of a stack with 3 MiB of specs
was refused.

**Cause.** A restore was one command with all specs and their full replica counts, although they had taken several commands to build.

**Fix.** The client divides a restore that exceeds the limits of a command, and scales a large service up in steps. It checks the names and losses of all parts
first.

**Tests.** `TestLargeRestoreIsDividedAndNamesWhatRemains` in `client`.

**Cost.** Such a restore is not atomic. If a later command fails, the error names the commands that complete it.
