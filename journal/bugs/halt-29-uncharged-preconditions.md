# HALT-29: preconditions on secrets stopped all commits for 22 s

**Found by** an independent tester of the core (a model), in 2 of 2 runs.

**How it showed.** A deployer sent 1,000 dry runs of 1.8 KB, whose preconditions named 40 secrets with 512 KiB of labels each.

**Cause.** Each command encoded and hashed 20 MB of labels, and no limit counted that.

**Fix.** Each KiB that a precondition hashes adds to the command's [scan cost](halt-28-uncharged-work-on-stored-state.md).

**Test.** `TestWorkOnStoredStateIsLimitedInABlockAndChargedToItsKey`.

**Cost.** A command with such preconditions waits while its key's byte budget is empty.
