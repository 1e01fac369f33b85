# HALT-17: commits stall on very slow or lossy links (partly fixed)

Found by a developer (a model).

**How it showed.** With uplinks of 1 Mbit/s, one secret of 90 KiB stopped all commits for 43 s. At 256 kbit/s it had no receipt after 50 s.

**Cause.** Every timeout repeated bytes that were still queued, and so caused the next timeout. Each follower sent each new leader the whole command, a
block was served again after 200 ms, votes were repeated every 500 ms, and pings alone took 15 KB/s. The verification in `internal/manager/admission.go`
also ran without `panics.Recover`.

**Fix.** Followers forward the ID of a large command (level 4). The probes that measure round trips now also show which bytes have arrived, and
[repetitions wait for them](../../docs/internals/network.md#bulk-data). All of that only delays messages, so it cannot affect safety. A panic in a parallel
verification reaches the stream that caused it.

These are the seconds for three rounds of secrets on real processes, with `tbf` on each uplink. Each is one run.

| uplink | secrets | before | after |
| --- | --- | --- | --- |
| 1 Mbit/s | 1 of 90 KiB | 1.6, 2.4, 46 | 0.5, 2.1, 6.2 |
| 512 kbit/s | 1 of 90 KiB | 7.4, refused | 0.7, 4.2, 9.3 |
| 256 kbit/s | 1 of 90 KiB | over 50 | 20, 9.5, 15 |
| 256 kbit/s | 4 of 500 KiB | over 50 | 16, over 50 |
| 256 kbit/s | 40 of 7 KiB | over 50 | 34, with refusals |
| 128 kbit/s | 1 of 64 KiB | over 50 | 42, 49, refused |

**A regression of the fix,** found by an independent tester of consensus (a model). A link counted as congested after a fixed second, but the last returned
probe of an idle link is up to two round trips old. At 750 ms, leaders held their blocks, and followers complained 12 times in 40 s. The threshold now adds twice
the certified round trip, or twice the lowest of the last 32 if that is longer: `TestLinkWithALongRoundTripIsCongestedOnlyOnceProbesStop`.
One run each at 600 and 750 ms then had no complaint. With one secret of 90 KiB at 256 kbit/s, 6 of 13 runs had a refusal with either threshold. The median
of their longest outages was 8.8 s before (7 to 19 s) and 10.7 s after (5 to 21 s).

**Tried.** Timeouts of 4 s while two links are congested helped at 12 KiB/s in virtual time, but not at 8 or 16 KiB/s, and were not kept.

**A second fix.** Each probe was abandoned after 1 s, so a link with a longer round trip stayed congested for ever. Earlier probes now stay valid until one returns:
`TestCongestionEndsAfterARiseAboveTheProbeTimeout`.

**Tried again,** with three runs of 20 commands of 64 KiB at each rate in virtual time: no complaints while two links are congested, pings every 500 ms on a congested link, and a smallest fragment window of 8 KiB.
Together they shortened the runs at 16 KiB/s from 6.3 to 8.0 minutes to 4.6 to 6.2. No combination passed a run at 8 KiB/s, or all three at 12, so none was kept. At those rates managers
also count each other as unavailable, since the smallest windows of three streams queue for longer than the timeouts of pings and streams.

**A third fix: the backoff.** Counting the bytes showed that small commands alone stopped the cluster at 8 KiB/s, and that the lanes at 30% loss had a standing queue of 30 KB. In both cases the idle traffic exceeded
the capacity, and the thresholds of 1 s held the queues just where managers count each other as unavailable. A manager now [backs off](../../docs/internals/network.md#backoff). These are seconds for each of 15 to 25
commands in virtual time, in one run for each entry.

| uplink | command | before | after |
| --- | --- | --- | --- |
| 8 KiB/s | small | 14, 71, 47, and then none | 15, 17, and then 1.1 to 3.5 |
| 8 KiB/s | 64 KiB | 9 and 14 of 15 failed | about 30, and then mostly 3; all failed from the 19th or 20th |
| 16 KiB/s | 64 KiB | median 17, up to 80 | median 7, up to 24 |
| 32 KiB/s | 64 KiB | median 5, up to 14 | median 2.6, up to 6.5 |

A first version measured the queues with probes. It reacted later (67 s for the second small command), and probes also wait for a long execution, so an overloaded cluster could have backed off.

For loss, each figure is the longest commit gap in seconds of one run of `quorate-lab run --packets --loss 30`, on 30 s of the small preset. The machine had a load average of 50 to 230. No run converged.

| build | gaps |
| --- | --- |
| before | 24 |
| linear retransmission timeouts; and a cap of 1 s; and a minimum of 50 ms | 14; 70; 24 |
| lanes that wait until enough can transmit; and linear timeouts; and the cap | 35; 54; 39 |
| **the backoff** | 4.9, 24, 12 |
| the backoff and such lanes | 77, 7.6, 19, and 8.5 with probes |
| the backoff, such lanes, linear timeouts and the cap | 7.3, 12, 14, and 6.5 with probes |

The last row may be the best, but these runs cannot tell it from the backoff alone, and the cap needs Linux 6.15. Commit f2e10f1d has that code, and the next one reverts it.

**A sudden queue.** An independent tester (a model) found that commits also pause when other traffic suddenly queues for 1.2 s in each uplink of 10 Mbit/s, in release 0.5.0 too ([HALT-135](halt-135-frozen-leader-in-backoff.md)).
TCP's retransmission timeout passes 1.5 s before the first acknowledgement returns, which ends the streams, and their handshakes need several round trips of 2.4 s. Commit cb9446ad ended a stream only at a timeout
of 3 s and six round trips. These are 15 runs each of the tester's script, with both builds side by side on a busy machine.

| build | shortest, median and longest gap | runs above 10 s |
| --- | --- | --- |
| unchanged | 6.0, 10.7, 18.5 s | 8 |
| cb9446ad | 5.5, 10.0, 12.8 s | 7, and one of 10.0 s |

That removes the longest gaps, but two or three leaders still time out before the backoff begins, and each view change takes a round trip or more. It also delays the recovery from a real outage by up to 1.6 s,
and was not measured under loss, so the next commit reverts it. A better rule would end the old stream only once a new connection has succeeded.

**What remains.** The queue that forms before the backoff begins takes 15 to 30 s to drain at 8 KiB/s. A large block or a catch-up that fills an uplink for over 6 s ends its streams, and their handshakes
can then keep it full. At 30% loss, the median command takes 15 to 27 s, and commits can still pause for over 10 s. That has no test, and nothing was tried for one [gap of 3.3 s](../order-pacing.md).
A sudden rise of the round trip by about 500 ms counts as congestion for 32 probes.

**Cost.** A large command that its client has not delivered to the leader takes one more round trip, and a faulty leader can restart its time once. After a
partition that breaks no stream, repetitions resume up to 1 s later. A backoff lasts up to 22 s after the queues have gone. Meanwhile a command can wait up to 2 s for its block,
and a faulty leader is replaced after 2 to 4 s. While the queues last, that takes longer ([HALT-135](halt-135-frozen-leader-in-backoff.md)).

**Tests.** `TestManagersBackOffOnUplinksBelowTheirIdleTraffic` (20 commands at 12 KiB/s took 83 to 145 s in 3 runs without the backoff, and 27 to 39 s in 24 with it), `backoff_test.go` of the leader policy,
`TestRepetitionsDoNotSaturateSlowUplinks` (32 KiB/s; 0 of 10 runs passed before, and 240 of 240 after), `TestLeaderGetsALargeCommandOnlyIfItReportsItMissing`,
`TestQueuedBulkMessageOfAPeerIsNotQueuedAgain` and `TestPanicInAParallelChunkReachesTheCaller`. `TestBlockThatOutlastsTheViewTimeoutCommits` (8 KiB/s) is
expected to fail. It depends on the order of goroutines, so it reports a fix only after three runs without a failure.
