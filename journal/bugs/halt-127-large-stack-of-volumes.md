# HALT-127: a large stack with volumes for each slot delayed commits

Found in [a run of the testers' scripts](../reproduction-run.md) on release 0.5.0.

**How it showed.** A stack of 12 services with 64 such volumes each, about the largest that is accepted, left a commit gap of 4.4 s on a busy machine. Of that, 0.6 s was CPU time.

**Analysis.** That block executes for 0.1 to 0.15 s, which is what its budget allows. The same script on release 0.5.0 left gaps of 0.5 s in two more runs, so most of the 4.4 s was the machine's load.
But the profile showed two real faults. One is [HALT-145](halt-145-volume-commands-ignore-the-byte-budget.md).

**Cause.** The other is that the budget charges one unit for the comparison of two mounts, whatever their names. Each comparison searched the name for `{{.Task.Slot}}`, or built the expanded string.
With 17 placeholders in each name, which is the most that fit, the same stack executed for 1.2 s.

**Fix.** A revision's bindings hold the split name and the source of slot 1. That stack now takes 0.17 s. No charge and no hash changes, so it holds at level 5 too.

**Tests.** `TestComparisonOfTwoMountsBuildsNoString` counts allocations, and `TestBindingHasExactlyTheExpandedName` checks the results. The search allocates nothing, so only
`BenchmarkLongestOperations` shows that part.

**Cost.** Each mount of a stored revision takes 40 bytes more, and 16 for each part of a name with a placeholder, besides its first source.
