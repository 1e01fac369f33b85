# The manager: what a block may hold, reports, leases and where the time goes

## Blocks are valid only if an honest leader could have built them

The [starting design](starting-design.md) makes execution total: a duplicate or a gap in a block just produces no result. That is safe, but a liar could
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
view are the largest cost.

Two fsyncs for each signature are the price of telling a rolled-back log from a power loss. I looked for a way around it:

| idea | why not |
| --- | --- |
| Sync the log and the mark in parallel. | After a power loss the mark can be ahead, so a sound log looks stale. Two such managers stop the cluster. |
| Send after the log's sync, and sync the mark behind it. | A power loss plus a disk that drops its last synced record then allows a double vote. That case is one of our tests. |
| Log the intent to vote while the block executes. | Safe, but it hides only the shorter of the two: 0.3 ms without delay, 1 ms with it. Not built. |

## The tail of ack latency was the garbage collector

I had blamed the ack p99 of 12 ms on the fsyncs, since it fell to 4.7 ms with all directories on tmpfs. That was half of it. Three runs of 12 s
each, without added delay, on a machine that ran nothing else:

| variant | ack p50, ms | ack p99, ms | MiB |
| --- | --- | --- | ---: |
| as it was | 4.7, 4.6, 4.7 | 11.3, 11.1, 12.5 | 211 |
| the workers' marks on tmpfs | 4.7, 4.7, 5.0 | 11.8, 13.5, 11.8 | 211 |
| everything on tmpfs | 2.1, 2.2, 2.2 | 4.6, 4.7, 4.9 | 211 |
| `GOGC=1000` | 5.9, 5.0, 4.7 | 11.4, 9.1, 8.4 | 575 |

Timing each sync showed stalls of 5 to 8 ms every 2.5 s, the period of the collector, and none at snapshots. A collection marks for 40 ms on all
four processors, and a goroutine that returns from `fdatasync` waits for one of them. Leaders rotate, so every manager's collection counts:
6% of the time. My earlier trial of `GOGC=300`, below, was too noisy to show this.

| remedy, one run of 20 s each | ack p99, ms | MiB | kept |
| --- | ---: | ---: | --- |
| none | 13.1 | 205 | |
| `GOMAXPROCS=3` on the 4 cores | 10.0 | 198 | no: it gives up a core of throughput |
| 128 MiB of ballast | 7.8 | 342 | as a `GOGC` that follows the live heap, which costs a large heap nothing |

That one run overstated the gain. Alternating the built change with `GOGC=100` on the shared machine gave an ack p99 of 11.9, 13.2 and 9.8 ms
against 12.8, 13.2 and 11.6, for 110 MiB more. One of the four still collects 2% of the time. Making all four collect at the same
instants would cut that further, and is untried. The allocation profile is flat, with no site above 9%, so allocating less would have been many small changes.

**Syncing the log and the mark in parallel** is safe if the mark holds a copy of the record, with which a restart repairs the log. I measured
only the disk's part, for one leader and then three of four voters on one disk: p50 1.60 ms in sequence, 1.31 in parallel, 1.28 with `O_DIRECT` too, and 1.13 with
no mark at all. 0.3 ms a view does not pay for a new stored format and a repair path, so it is not built.

The tail of *effect* latency had another cause: [secrets](pushed-shares.md).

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
