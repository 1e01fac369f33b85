# HALT-135: during a backoff, a frozen leader stopped commits for over 10 s (partly fixed)

Found by an independent tester of the core (a model). The fix of [HALT-17](halt-17-slow-and-lossy-links.md) caused it, so no release has it.

**How it showed.** Other traffic kept a queue of 1.2 s in each manager's uplink of 10 Mbit/s. When the leader was stopped, commits paused for 11.4 to 13.0 s, against 6.3 to 7.9 s in release 0.5.0.

**Cause.** A backoff added 2 s and four round trips of the queues to the silence after which a peer is unavailable. A standing queue delays all pings alike, so it explains no silence.

**Fix.** While the pings of both other peers arrive, a silent one gets only half a round trip of the queues. If several are silent, the network is the likely cause, and the whole allowance applies. Only timeouts change, so safety is unaffected.

| allowance for a peer that alone is silent | gap after the freeze, in seconds | 10 commands of 64 KiB at 8 KiB/s | at 16 KiB/s |
| --- | --- | --- | --- |
| 2 s and four round trips, as before | 12.3, 12.6, 13.3 | median 66 s, 3 of 8 runs failed | median 80 s |
| two round trips, whoever else is silent | 4.6, 9.8, 10.6, 10.7, 11.9, 12.1 | | |
| **half a round trip** | 7.1, 8.7 | median 69 s, 2 of 8 failed | median 86 s |
| only the ping interval | 6.2, 8.2 | median 168 s, 1 of 8 failed | median 85 s |
| release 0.5.0 | 6.8, 7.8 | | |

The gaps are from the tester's script on real processes. Fifteen more runs with the fix had gaps of 2.9 to 9.5 s. The other columns are eight runs each in virtual time, where small commands at 8 and 12 KiB/s and large ones at 32 KiB/s showed no clear difference either.

**Test.** `TestFrozenLeaderIsDetectedEarlyDuringABackoff`.

**Cost.** A leader whose uplink alone suddenly queues more can be replaced.

**What belongs to HALT-17.** The sudden onset of that queue paused commits for 7 to 18 s with four healthy managers, in release 0.5.0 too.

**A leader that keeps sending pings.** A second independent tester (a model) let the leader send pings and no blocks or votes, beside the same queue, built up slowly. Commits paused for 21.6 and 24.0 s,
so the backoff had made this case worse than in release 0.5.0. With a queue of 0.5 s the gap was 7.0 s, and without one 0.3 s.
The timeout of a block allowed 2 s and four round trips of the queues, and the jitter added one and a half more: 15.3 s in all.

**A second fix.** A follower without an uncommitted vote now complains if it has seen no header of the next block when both other followers have echoed a ping that left 3 s into the wait.
The leader cannot delay those echoes, and they come later if the queues grow. The leader's own pings cannot serve as that proof: they overtake its blocks, and it can falsify their echoes.
Its vote overtakes a block too, so an honest leader whose block is in transit keeps the whole allowance.

**Tried.** Commit 54a3a720 applied that bound to every block and commit, announced or not, which a faulty leader could not evade. It deposed honest leaders, because a block
above the smallest fragment window of 32 KiB takes several round trips. The next commit reverts it.

| build | gap beside the faulty leader, in seconds | complaints about honest leaders, 6 clients | 16 clients |
| --- | --- | --- | --- |
| before | 21.6, 24.0 | 1, 2 | 4, 5 |
| 54a3a720 | 9.1 to 13.1 in 8 runs | 7, 8 | 11, 17 |
| **the second fix** | 12.5 to 12.7 in 5 runs | 0, 2 | 0, 2 |
| release 0.5.0 | 5.9, 7.3, 7.4, 10.8 | | |

These are real processes on a busy machine. For the last two columns, each client sent commands of 6 KB for 45 s to four honest managers beside the queue. Release 0.5.0 keeps deposing honest leaders on these links,
with gaps of 3.8 to 6.5 s without a fault, against 2.4 to 3.4 s now. In virtual time, seven or eight runs each at 8 to 32 KiB/s showed no clear difference from the second fix.

**Tests.** `TestLeaderThatSendsOnlyPingsIsDetectedEarlyDuringABackoff`, `TestLeaderThatMayBeHonestKeepsTheBackoffAllowance` and `TestProposalIsTimedFromTheLastCommitDuringABackoff`.

**Cost of the second fix.** An honest leader can be replaced if its link alone delays its vote by over a second more than the other followers' links do.

**What remains.** The view change and its first commit take about 5 s on these links, so the gap still exceeds 10 s. A leader that withholds the first block of its view, announces a block and withholds it,
or leaves a block uncommitted still gets the whole allowance. That would pause commits for about 20 s, which was not run on real processes.
`TestCommitsResumeWithin10SecondsOfAFaultyLeaderDuringABackoff` is expected to fail. The 16 clients also caused gaps of 12 to 33 s without a fault, before and after the second fix, which belongs to HALT-17.
