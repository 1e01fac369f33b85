# LOSS-36: a manager without data passed the check before a wipe

Found by an independent tester of the request history (a model).

**How it showed.** While a wiped manager fetched its snapshot, `quorate_manager_missing_event_segments` was 0. After three wipes the documented check passed,
and the fourth wipe lost the whole state.

**Cause.** The metric compared the archive with the latest local state, which before the catch-up is the genesis or an old one.

**Fix.** The metric is at least 1 while the manager is not ready, and the first pass over the checksums waits until it is.

**Test.** `TestSegmentsCountAsMissingUntilTheManagerHasCaughtUp`.

**Cost.** The check passes on no manager of a cluster without a quorum.
