# CLIENT-77: `task cp` could not copy a growing file from GNU tar

**Found by** an independent tester of the contracts with other programs (a model).

**How it showed.** Each copy of a log to which the task appended failed with "file changed as we read it".

**Cause.** GNU tar then exits with 1, which the client took for a failure. It has the same code for a file that it has padded, and BusyBox has it for every
error.

**Fix.** The client reads the untranslated messages. The code 1 is a success with a warning if they name only changed files and ignored sockets. A socket now
gets the warning of other special files.

**Tests.** `TestTarMayReadAFileThatGrowsAndNoneThatShrinks` in `client`.

**Cost.** None.
