# SEC-13: an administrator without event budget could not approve a removal

Found by a developer (a model), and reproduced by an independent tester (a model). An administrator that had exhausted its budget of `access` events could
neither propose nor approve a removal.

**Cause.** A removal was exempt from the budget, but the proposal that holds it was not.

**Fix.** From feature level 4, a proposal that only removes or suspends keys, and its approval, need no budget. Their events stay bounded: an administrator
has at most 32 open proposals, and a withdrawal needs a budget.

**Test.** `TestRemovalIsProposedAndApprovedWithoutEventBudget`.
