# The deterministic simulator

## The problem

A model checks the voting rules. The bugs that I expected were elsewhere: in the order of writes, in restarts during other
recoveries, and in what a manager waits for. Finding them takes the production code, and about a million schedules.

## Decisions

**Signatures are hashes.** A run has thousands of signature checks, and Ed25519 takes 42 µs for each. The core takes a signing scheme, and the
simulator's hashes the signer's index. Only votes that end an epoch use Ed25519, because the production trust chain verifies them.
Keys are derived once for all runs.

**A block is final when the liar could complete it.** A checker that looks only at what honest managers commit misses a certificate
that the liar shows only to a client. Two honest votes count as an acknowledged command, for safety, reads and leases.

**Each run enables a random subset of the faults,** with its own rates. With all of them on, little would commit.

**Power loss keeps none or all of the unsynced data.** Pebble's partial crash draws in map order, so a seed would not replay it.

## What it found

| first seen | failure | cause | fix |
| --- | --- | --- | --- |
| 21 of the first 47 seeds | A clean restart passed through `rejoining`. | Replay kept the log's epoch in the field that also means "must rejoin". | A field of its own. |
| 2 of 2,000 | A manager with an intact disk rejoined. | Power failed between a proposal's block record and its signing record. After the restart the manager served the block by hash, so a signature left the process unrecorded. | One record holds both. Writing the signing record first would be worse: a leader that has proposed cannot skip, and without the block the view would never end. |
| 1 of 30,000 | Commits stopped for good. | The liar completed a commit, showed it only in a start-up reply, and went silent. The starting manager waited for that commit and never gave the certificate to its core. Its vote was needed. | The check passes the certificate on. |
| 1 of 150,000 | A manager installed height 1 twice. | The checker was wrong. The start had installed a snapshot, found a gap in the log, and discarded both. | The checker compares with the node's height. |

Reading the code found one more, which I then reproduced: an endless catch-up response kept the node from asking its other peers.
The random liar never floods.

## Can it fail?

I planted 16 bugs, one at a time. A dash means that no random seed failed, out of 3,000, or 6,000 where marked.

| planted bug | random seeds that fail | a scripted test fails |
| --- | --- | --- |
| The leader's vote counts in a lock that is formed | 22 of 22 | yes |
| The leader's vote counts in a lock that is received | 1 of 6,000 | yes |
| Two skip votes make a certificate | 21 of 33 | yes |
| A block needs no skip certificates | 20 of 1,152 | yes |
| Three different blocks make no skip certificate | 20 of 1,102 | yes |
| No sync before a vote | 22 of 34 | yes |
| The high-water mark is ignored | 4 of 3,000 | yes |
| Votes are not restored | 21 of 136 | yes |
| No floor after a rejoin | 20 of 1,935 | yes |
| No forced skip after the floor | 2 of 6,000 | yes |
| No read wait | 21 of 29 | yes |
| Leases after a vote for a handover | 21 of 141 | yes |
| A saved handover is not given to the core | 20 of 548 | yes |
| One peer vouches for a snapshot | - (6,000) | yes |
| The start-up check keeps its certificate | - | yes |
| A skip vote is logged without its justification | - | no |

At first the received lock and the forced skip survived 3,000 seeds. A forged lock has to overtake the honest votes, and the liar's
reaction took a round trip. In half of the runs the liar's links now have no latency. Two scripted tests were too weak as well: one
committed the block that it meant only to lock, and in the other the forged snapshot failed its own digest.

The last row may be no bug. After a restart the honest votes of the earlier views are resent, and form the certificates again.
I kept the record, because only the last 16 views are resent.

## Speed and reach

Seeds 0 to 149,999 took 34.8 CPU minutes, 14 ms each, on a shared machine. That is about 7 minutes for a million on 32 idle cores. They held
577 million events, 2.7 million final blocks, 147,000 crashes at a write, 82,000 rejoins, 37,000 snapshot transfers and 52,000 handovers.

The simulator does not run the goroutine shell, the rate limits or the signature cache. A run commits 18 blocks on average, so it
finds nothing that needs a long history.

## The first million

Two faults were too rare for 180,000 seeds. Both were in the product.

| seeds | symptom | cause | fix |
| --- | --- | --- | --- |
| 276,588 and 395,684 | A manager rejoined although it had lost nothing. | A process died between `mkdir` and the parent's fsync. The next start found the directory and trusted it, and a later power loss dropped it with its synced files. | `CreateDirectory` also syncs the parent of a directory that exists. |
| 551,609 | Two honest managers never caught up. | The only honest holder of two blocks wrote a snapshot before its log was synced, and lost power. It could then offer only the snapshot, which needs a second voucher. | The log is synced before a snapshot is written. |

One process on 32 cores reached about 400,000 seeds in 14 minutes, on 16 cores' worth of CPU. Thirty-two processes with `GOMAXPROCS=1`
and `GOGC=800` ran the million in under 6 minutes.

With both fixes (`2fb133f`), seeds 0 to 999,999 all passed: 17.9 million final blocks and 348,000 handovers.
