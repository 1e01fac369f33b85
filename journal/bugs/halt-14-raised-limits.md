# HALT-14: raised limits sheltered a slow leader (inherent)

**Found** in the runs of [certified round trips](../certified-round-trips.md), and listed by an independent reviewer (a model).

**How it showed.** After several honest leaders were deposed, the limits stood at 4 s, and a manager that was slow on purpose led for whole terms.

**Cause.** The count of failed terms had no cap, and fell by only one in each full term. The raised limits applied to a leader that was late with every block
just as to one that stalled once.

**First fix.** The count was capped, a clean term reset it, a slow term was deposed anyway, and seconded complaints counted once. A faulty leader still got the raised limits, and could still second
a false alarm after one retransmission or with large commands.

**Fix.** There is no count any more: [a leader may be as late as the others have been](../leader-tolerance.md), and always by one retransmission. A seconded false alarm gives the faulty manager only twice
the real delay. Bulk commands no longer fill an honest leader's window ([HALT-23](halt-23-leader-policy-gaps.md)).

**Tests.** `tolerance_test.go` in `internal/consensus/leadership`, and `TestNoiseDeposesNoHonestLeader` in `internal/verify/lab/virtual`.

**What is inherent.** Two complaints must end a view, or a leader could starve two followers. So the first two long delays after a quiet minute look like a crash, and the faulty manager can second the complaint.
The test that was expected to fail asked a quiet follower to tolerate 200 ms, which contradicts the replacement of a stopped leader within 150 ms. It now has two parts: one round trip is always
tolerated, and 200 ms once other links have had two such delays.

**Cost.** After recurring delays, a crashed leader is replaced later, by twice their length. After 30 stalled terms of two honest leaders, a faulty one [may stall for 3.1 s](../removed-tests.md).
