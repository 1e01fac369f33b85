# CLIENT-20: `DryRun` and `Execute` disagreed

Found by an independent tester of clients' request histories (a model). A dry run rejected a cancellation, a proposal and 4,096 operations as invalid,
and accepted an empty command.

**Cause.** Its marker counted as an operation.

**Fix.** From feature level 4 the managers remove the marker before they count and run the operations. The client checks its limits without it.

**Test.** `TestDryRunHasTheOutcomeOfItsOperations`.
