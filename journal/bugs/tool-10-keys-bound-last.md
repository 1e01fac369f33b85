# TOOL-10: a failed `manager init` can be repeated

Found by an independent tester of operations (a model). The disks of two managers filled up during `manager init --backup`. The repeated command was
refused, and the restore never completed.

**Cause.** The command saved the trust chain, which binds the keys, before it wrote the snapshot, the log and the signing journal.

**Fix.** The chain is written as `trust.staged`, and renamed in the last step. No manager starts without the renamed file, so keys with a staged chain have
signed nothing, and the next run removes the journal, the snapshot and the empty log. A log with a record is never removed.

**Failed attempt.** The first version staged the chain before it looked for an existing journal. With the trust file deleted, a second run then removed a
journal that could hold votes. The check now comes first, and `TestInitializationResumesBeforeItsLastStep` covers it.

**Tests.** `TestFailedInitializationCanBeRepeated` and the others in `internal/cluster/bootstrap/manager_test.go`.

**Cost.** None. A complete key directory has the same files. Keys that an earlier release bound in a failed run stay bound.
