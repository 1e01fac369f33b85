# HALT-127: a large stack with volumes for each slot delays commits (open)

Found in [a run of the testers' scripts](../reproduction-run.md) on release 0.5.0. No fix was attempted.

**How it shows.** A stack of 12 such services, the largest accepted one that was tried, left a commit gap of 4.4 s on a busy machine. Of that, 0.6 s was CPU time.

**Cause.** It was not analysed.

**Test.** None yet.
