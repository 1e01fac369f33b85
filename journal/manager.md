# The manager: what a block may hold, reports, leases and where the time goes

## Blocks are valid only if an honest leader could have built them

The starting design makes execution total: a duplicate or a gap in a block just produces no result. That is safe, but a liar could
fill each of its blocks with 4,096 replayed or self-signed commands, about 0.2 s of signature checks, and nobody could blame it.
So `validatePayload` refuses a block unless every command is the next of its session, every report is new, and no signer has more
than 256 commands. An invalid block makes its leader the suspect. The verdict must not depend on the pool, which only saves
verifications; one test runs every case with a full and an empty pool.

## Work for the timer is not work for a proposal

A liar could send its report to the followers only. They would have pending work, the leader none, and they would time it out.
`HasWork` (propose now) therefore counts peers' reports, and `GetOldestPending` (run the timer) does not.

I missed two other ways to blame an honest leader, and fresh clusters showed both within a second of starting:

| cause | fix |
| --- | --- |
| A client sends as soon as three managers are ready, so the fourth leads a view without the command. | The client names the managers that it cannot reach, and the others forward to them at once. |
| The first command waits for cluster time to leave 0. The block that set the time was blamed for the command's whole age. | The age restarts when the state first accepts the command. |

Before: a false suspicion in 8 of 8 starts. After both fixes and a softer first suspicion: 0 of 6.

## A lease proved the epoch, not progress

The starting design says that an order can arrive at most one lease late. It could not guarantee that. If the liar alone completes the
certificates that add and then remove a task, the two honest signers keep confirming leases, and the liar can deliver the first
order at any later time. A manager now repeats the read wait four times a second, and confirms leases only within 2 s of the start
of one that finished. The bound is a lease plus 2 s.

## Receipts for commands that are sent again

Keeping every receipt until its session expires would be 27 million receipts at 15,000 commands a second. Executing a duplicate again
would give one command two receipts. Commands therefore carry the highest sequence number that the client has a result for, and
managers keep only the receipts above it. If all four have restarted from a later snapshot, the client gets the result from a verified
read, without a receipt.

## Where the time goes

From a build that logged each step of the event loop, at peak load on a 32-core virtual machine that ran nothing else. Medians:

| stage | no added delay | reference network | roofline |
| --- | ---: | ---: | --- |
| leader: build, sign, two fsyncs | about 1.1 ms | about 1.1 ms | one fsync, 0.37 ms |
| follower: verify and execute | 0.24 to 0.40 ms | about 2.4 ms for 19 commands and their facts | 12 us for each task change, 1.0 ms |
| follower: sign, two fsyncs | 1.0 to 1.4 ms | 1.0 ms | one fsync, 0.37 ms |
| commit, until the application has it | 0.03 ms | 0.05 ms | |
| one view, from blocks a second | 4.0 to 4.3 ms, idle time included | 48 ms with manager 2 skipped | 43 ms of network |

A command waits for half a view, takes one, and adds the client's and the worker's hop. Without delay, four sequential fsyncs in each
view are the largest cost, and their tail (p99 2.3 to 5 ms a pair) is the reason that the ack p99 is 12 ms and not 10.

Two fsyncs for each signature are the price of telling a rolled-back log from a power loss. I looked for a way around it:

| idea | why not |
| --- | --- |
| Sync the log and the mark in parallel. | After a power loss the mark can be ahead, so a sound log looks stale. Two such managers stop the cluster. |
| Send after the log's sync, and sync the mark behind it. | A power loss plus a disk that drops its last synced record then allows a double vote. That case is one of our tests. |
| Log the intent to vote while the block executes. | Safe, but it hides only the shorter of the two: 0.3 ms without delay, 1 ms with it. Not built. |

## The tail of effect latency is secrets

With a liar, the effect p99 was 15 ms above the ack p99 on one seed and 39 ms on another, in the baseline too. I suspected the block
budget, and then the pacing of orders. Neither was it: of 3,200 commands, none had a change deferred to a later block. The slowest 1%
of task changes were all starts, and splitting the starts by service showed why:

| from the first manager's commit until the start | starts | p50, ms | p99, ms |
| --- | ---: | ---: | ---: |
| without a secret | 2,517 | 16 | 37 |
| with a secret | 324 | 59 | 102 |

A worker asks for shares only after it has verified the order, and each manager then does the read wait. That is a round trip to the second
nearest honest manager plus up to one view. The network floor of 136 ms leaves it out, and the p99 depends on whether a seed gives a
secret to a hot service. The next step is to send each share with the order that first needs it. It is not built: it changes the rule
for releasing shares, so it needs its own argument and review.

## Changes, each measured by itself

No added delay, 10 s runs, effect p50/p99 in ms, busiest manager.

| change | before | after | kept |
| --- | --- | --- | --- |
| frames on TLS in place of gRPC, three alternating runs | 5.7/14.7 to 15.5; 1.25 to 1.34 core; 285 to 294 MiB | 4.9 to 5.6/12.6 to 13.4; 1.00 to 1.14 core; 194 to 204 MiB | yes |
| the same at 15,000 commands/s, one run | p50 150, 2% refused | 37/118, none refused | |
| worker marks written every 10 s, not 1 s | 10.8/25.7 | 8.7/19.9 | yes |
| `GOGC=300` | 8.7/19.9; 202 MiB | 8.3/21.5; 352 MiB | no |
| no snapshots | 8.3/21.5 | 6.9/14.0 | no: restarts need them |
| reports every 50 ms, not 20 | 8.3/21.5; 1.08 core | 6.7/15.5; 1.00 core | yes |

The last four rows are single runs, and the host's contention fell steadily during them, so they overstate every gain. On a quiet host,
marks and reports together gave 4.5/13.2 before and 4.8/12.8 after: nothing. On the reference network they lowered CPU from 0.66 to
0.57 core (with `GOGC=300` as well), which is why they stayed.

**A wrong guess about handovers.** With the whole lab on 8 cores, a replacement had a commit gap of 1.5 to 3.8 s. I blamed the 8,000
worker handshakes, and made managers keep workers' old streams until the new epoch is ready. On 32 cores the gap was 234 to 252 ms
before and 229 to 288 ms after, and the effect p99 around the handover rose from 1.2 to 1.6 s to 1.6 to 1.7 s. On 8 cores the four gaps were 1.5 to
3.8 s before and 1.7 to 5.4 s after. The order of the handshakes is not the cause: there, one machine does both ends of all 8,000 on the
cores that the managers use. On separate machines the gap was 313 ms. The change is commit c143cbb, and I removed it.
