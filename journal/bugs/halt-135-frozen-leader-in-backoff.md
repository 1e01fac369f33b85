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

**What remains.** A second independent tester (a model) let the leader send pings and no blocks or votes, beside the same queue, built up slowly. Commits paused for 21.6 and 24.0 s,
against 10.8 s in one run of release 0.5.0, so the backoff has made this case worse. With a queue of 0.5 s the gap was 7.0 s, and without one 0.3 s.
The timeout of a block allows 2 s and four round trips of the queues, and the jitter adds one and a half more. `TestLeaderThatSendsOnlyPingsIsDetectedEarlyDuringABackoff` is expected to fail.
