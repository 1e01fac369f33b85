# HALT-126: most operations of administrators have no scan cost (open)

Stated by its authors (models) as a limit in [HALT-34](halt-34-scans-for-new-deployers.md). No fix was attempted.

**How it shows.** It is known mostly from reading. 4,000 `operator.remove` of administrators beside 1,000 join tokens took 0.43 s, during which nothing else executes. Repeated `network.update`, and workers beside many fences or proposals, were not measured.

**Cause.** No budget counts those scans, and one operation is never divided between blocks.

**Test.** None yet.
