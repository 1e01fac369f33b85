# HALT-36: catch-up fetches a short gap from several peers (open)

Found by an independent tester of catch-up (a model), on real processes.

**How it showed.** A manager missed 2.9 MB, and was then needed for the quorum. Its link had 5 Mbit/s, so one copy takes 4.6 s, and commits should resume
within 10 s. In the samples that the tester read, the peers had sent about 6 to 8 MB, once 17 MB.

| case | first commit | runs |
| --- | --- | --- |
| The peers restart | 13.0 to 17.1 s | 7 |
| The same, before the fix of [HALT-35](halt-35-discarded-catch-up-response.md) | 10.7 to 16.9 s | 7 |
| The peers keep running | 13.9 to 19.7 s | 6 |
| Control with small writes | at most 1.2 s | 6 |

**Cause.** `assignRange` in `internal/replica/node/ranges.go` gives the first peer one range, of 256 blocks while no block sizes are known. The next peer gets
the following range only if it claims all of it. Otherwise it gets an unbounded request from the fetched height, so both send the same blocks over one link.
[HALT-11](halt-11-slow-link.md) recorded duplicates at the start and the end of catch-up as a remaining cost.

By reading only: `SetSyncConnected` clears the open request and the record of the last served one, so each stream change can add a copy.

**Test.** `TestShortGapIsFetchedOnce` in `internal/replica/node/known_issues_test.go` is expected to fail. With a fixed clock and no repeated request, two peers
serve 2 blocks for a gap of 1 block, in 200 of 200 runs. Its control, `TestGapOfTwoRangesIsSplitBetweenPeers`, passes. The test counts blocks, and models no link.

**Not tried.** No fix was attempted. The share of each cause in the pause was not measured, so a fix of `assignRange` alone may not reach 10 s.
Omitting the second request would not suffice: it is what keeps a faulty peer that withholds its range from delaying catch-up.
