# TEST-7: the simulator's check of the window raised a false alarm

**Found by** an independent reviewer (a model), in 1 of 40,000 seeds with `smalllimits`.

**How it showed.** Seed 70023909: "m2 voted at height 38, beyond the window above its commit at height 29".

**Cause.** The check was wrong. The window bounds what a manager executes before it is final. Block 38 was final, and m2 had its descendant's certificate from
catch-up. It voted between the execution of that block and the commit of the batch.

**Fix.** The check exempts a vote only if its sender holds a certificate at or past that block. The printed replay command now has the build tag.

**Test.** `TestVoteForAFinalBlockIsExemptFromTheWindowInSchedules` runs that seed.
