# Catch-up beside a faulty peer, and under packet loss

## Problem

Reviews of release 0.2.0 found that a faulty manager could block its own replacement, that a manager paused at 5% loss never returned, that
restarts suspended log compaction, and that a peer's data directory on two managers stopped the cluster for good. Figures from the lab are from a
machine that other work kept at a load average of 40 to 230.

## Which peer is asked

The first peer to send a full response was asked alone, for as long as it kept half of its own first speed. It thus set its own standard.

| option | why |
| --- | --- |
| A fixed minimum speed | Not built. A faulty peer serves at that speed, and on a slow link no honest one reaches it. |
| Every request to all peers | Not built. It is safe, but triples the bytes on the link that limits a catch-up. |
| A range for each peer, and the gap once a window of heights is full | Rejected on paper: a peer that trickles the gap slides the window, and the others always find a small range at its end. |
| **A range for each peer, and the gap after two ranges behind it** | Chosen. It needs no clock. |

In the simulator, 7,956 blocks over a round trip of 60 ms take 0.76 s instead of 1.14 s, and 2.90 MB cross the link for a log of 2.98 MB.

The new test draws 24 ways of serving, and compares each with a silent peer. On 0.2.0 one of them takes 16.9 s against 0.8 s. On our first
version it found another case: a faulty peer vouched for the older of two snapshots first, and the honest peers joined that download (0.97 s against
0.60 s). The choice is now made for each chunk. The backfill had the same fault: a slow peer postponed the next attempt with the others by 30 s.

## Loss

One TCP connection at 5% loss carries less than the chain grows. The time is from the end of a pause of 15 s to the next vote, at peak load, in one lab run each:

| build | time |
| --- | --- |
| 0.2.0 | not ready after 85 s |
| ranges, and lanes for responses | 4.6 s, of which the snapshot of 6.4 MB took 2.6 |
| and compressed chunks | 4.0 s, of which the snapshot of 6.0 MB took 1.2 |

On eight machines, with each manager paused in each of two runs, it was 3.1, 2.4, 3.1, 3.4, 2.5, 2.8, 3.2 and 3.0 s. In three of them the manager
fell behind by a window once more within a second, and in one of those again 5 s later. The checker did not run there, because the workers' histories were not collected.

The responder writes to lanes that the requester dials, because nobody dials a learner. BBR would have been one line, but needs a kernel module.
S2 shrinks a snapshot of 4.4 MB to 1.33 MB. Zstandard reached 1.12 MB in 3.5 times the time.

Halving the snapshot interval of a test exposed an older race: on a slow link a snapshot was removed while its offer was in transit. An offer now pins it.

## After heavy loss

With 30% loss for 12 s and then a paused manager, commits resumed up to 11 s after the loss had ended. Our first guess was the view timeouts, but
they were below 0.4 s. The pings had round trips of 10 to 16 s: streams waited for TCP's backoff with a backlog, and were never idle for long enough to
time out. A stream now fails at a retransmission timeout of 1.5 s, and a stuck handshake gets a second one beside it. The two were not measured apart.

| longest gap, s, sampled every 0.4 s | before | after |
| --- | --- | --- |
| after 30% loss | 2.8, 5.5, 5.4, 1.2, 1.5, 0.9 | 1.8, 1.1, 1.7, 2.3, 0.6, 1.5 |
| during 15% loss | 3.7, 3.9, 4.1 | 2.5, 2.3, 2.2 |

Almost nothing commits during 30% loss, with or without the change. `TCP_RTO_MAX_MS` would cap the backoff, but needs Linux 6.15.

## The gap of a replacement

Every stream between managers is replaced at a reconfiguration, which takes three round trips. The followers timed the first leader meanwhile,
deposed it, and excluded it for a minute. Each manager now waits up to 250 ms for its streams to a quorum with that leader. With the small preset and each manager replaced in turn, the gap
was 233, 278, 232 and 208 ms before, and 208, 259, 214 and 210 ms after. A first version, in which only the followers waited,
gave 216, 219, 225 and 154 ms, but let the leader time out. A learner that leads the first view is still deposed. Keeping the streams across epochs would remove the rest.

## A copied data directory

The log repeats the journal's sequence, which exposes a journal from a backup. A peer's log had higher sequences, so intact journals looked stale. Each
record now names its manager. A random ID of the journal would not do, because a backup from before a rejoin has another ID and is stale all the same.
A log of 0.2.0 has no name. Ignoring its sequence could allow a second vote, and trusting it could stop the cluster, so the manager exits and asks the operator.

## A pinned snapshot

A review found that the faulty manager could pin an old snapshot at the honest ones, serve it first to a wiped manager, and so impose the replay of the pinned log at
the lowest rate. With 32 MiB pinned, a rejoin took 25 to 49 s instead of 0.2, and the faulty manager's own replacement 40 to 44 s instead of 6.3. A manager now takes a
newer snapshot after a jump if that skips twice as much: 0.3 and 6.3 s, in virtual time.

## Still unexplained

A review saw one commit gap of 3.3 s on 0.2.0, after the largest region was cut off and its manager then flooded view changes. Nine such runs with
100 workers, on the new leader policy, had gaps of 63 to 307 ms. That neither explains nor excludes it.
