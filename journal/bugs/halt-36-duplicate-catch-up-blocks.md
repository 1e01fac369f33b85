# HALT-36: catch-up fetches a short gap from several peers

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

**Fix.** A peer for which no range is free gets the duplicate request only after it has been idle for as long as its own slowest response took beyond 250 ms, or for 50 ms before its first. An honest peer on the same link has responded by then.
Nothing that another peer sends restarts that wait, so a faulty one that withholds or trickles its range costs one such wait. An overdue request counts as a slow response, and is not replaced by a duplicate either.

| the gap, in the simulator at 5 Mbit/s | first commit before | after | MB before | after |
| --- | ---: | ---: | ---: | ---: |
| 30 or 300 commands | 9.7 to 9.9 s | 6.8 to 6.9 s | 6.1 | 4.3 |
| 6 commands | 11.1 s | 8.7 s | 6.9 | 5.4 |

The runs on real processes were not repeated.

Without the 250 ms, a trickling peer made a catch-up on fast links take 720 instead of 435 ms, which failed `TestNoWayOfServingIsMuchSlowerThanSilence`.

**Tests.** `ranges_test.go` in `internal/replica/node`, and `TestCommitsResumeSoonAfterAShortGapOnASlowLink` in the simulator.

**Cost.** The first response is still fetched twice, because no response time is known then, and the core may fetch one large block beside it. A longer first wait would avoid that, but a withholding peer
would add it to every restart.
