# TOOL-7: `stack deploy` called an unreadable secret unchanged

Found by an independent tester of the operator's tools (a model). After a restore with a new recovery key, the deploy wrote nothing, and no task could
start.

**Cause.** The key's own fingerprint still matched, although the version had no shares.

**Fix.** A secret whose newest version has no shares is written again.

**Test.** `TestSecretIsWrittenOnlyIfItMayDiffer`.
