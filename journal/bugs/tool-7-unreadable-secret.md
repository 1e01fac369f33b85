# TOOL-7: `stack deploy` called an unreadable secret unchanged

Found by an independent tester of the operator's tools (a model). After a restore with a new recovery key, the deploy wrote nothing, and no task could
start.

**Cause.** The key's own fingerprint still matched, although the version had no shares.

**Fix.** A secret whose newest version has no shares is written again.
A second tester (a model) showed that a manager replacement then stores void shares, which look like real ones. From feature level 4, a query
marks those too.

**Test.** `TestVersionWithVoidSharesIsNotReadable`, `TestSecretIsWrittenOnlyIfItMayDiffer`.
