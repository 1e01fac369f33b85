# HALT-145: small commands with volumes did not wait for their key's byte budget

Found by a developer (a model), while analysing [HALT-127](halt-127-large-stack-of-volumes.md). It was shown on the state machine alone, not on real processes.

**How it showed.** A deploy or a scale-up of a service with a volume for each slot has under 2 KiB, and can use the whole scan cost of a block, which is about 0.1 s. As a dry run it could be repeated in every block,
although its key's byte budget was empty. Removals of services, secrets and workers had the same gap.

**Cause.** Feature level 5 added these commands to the limit of a block, and charged them. The rule that makes a charged command wait had its own list, which was still that of level 4.

**Fix.** From level 6, one predicate selects the commands that a block postpones and those that wait for the budget.

**Test.** `TestAdmissionOfVolumesWaitsForTheByteBudget`.

**Cost.** Such a command waits while its key's budget is empty. After a burst of 6 MiB, a key removes about 16 workers a second if each has 500 tasks.
