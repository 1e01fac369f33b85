# A leader policy on certified round trips

## Problem

The [second policy](leader-policy.md#the-bound) had a bound of 115 ms before any processing, and measured 138 ms. A faulty manager
inflated its round trips until it was only just preferred, and then used the inflated deadlines. The policy had 54 constants, and
five mechanisms could be switched off together without a failing test. A command of 8 KiB had no deadline at all.

## What was kept from the starting design, and what was not

The design certified a matrix in the state, and also put the schedule there: each term's first block was to carry the complaints that had
ended earlier terms, so that all managers derive the same exclusions and successor.

| part of the design | what was built | why |
| --- | --- | --- |
| An administrator sets the matrix. | Reports set and lower it. An administrator only raises it. | A new cluster must run well by itself. Lowering is safe once a round trip cannot be shortened, so probes became random nonces. |
| Exclusions and the successor are in the state. | The leader alone chooses, from its own exclusions. | With one decider, the managers need not agree, and no block format changes. It also works at level 2. |
| Followers always echo. | They echo to a peer that has requested blocks or complained, and at the end of a term. | An echo adds up to 12 messages to the 15 of a block. |
| The margin grows by 200 ns for each byte. | Bytes earn nothing, and their validation is subtracted from the execution time. | A colluding client's 1 MiB/s would have bought 200 ms of lateness each second. |
| The overdue limit is 40 ms. | One block may be 45 ms late, and all together 120 ms, with credit for the delays of others. | Not measured at 40. The tests' noise alone is about 1.3 ms of overdue time a second, by calculation. |
| The commit has a tight deadline too. | It has a long timeout. | A commit depends on the followers. That deadline [lost before](leader-policy.md#pipelined-views-two-policies-and-a-search). |
| A follower refuses to vote for an early last block. | It votes, and excludes the leader. | The voting rules stay free of timing. |

**A hole that remains.** A manager that is faulty before the first certification can still inflate its links, because it then cannot be told from
a distant honest one. It keeps the gain only while it goes on inflating, `round-trips ls` shows the values, and an administrator can replace them.

The margin no longer uses a mean execution time. One colluding command of 2 MiB used to widen every deadline for seconds. Now each block's deadline
depends on the execution of that block and its parent.

## Each change by itself

In virtual time, on the reference network, one seed each. Figures are effect p99 and maximum in ms.

| change | without | with |
| --- | --- | --- |
| The whole policy, under the worst strategy that keeps within its deadlines | 122 | 93; 97.5 once the third manager leads |
| The echo, while the faulty south starves the east | 91.5, 135 | 87.0, 108 |
| The echo at the end of a term, while the faulty leader starves its successor | maximum 153 and 134 | 130 and 109 |
| A block interval of 1/12 instead of 1/16 of the commit delay, without a fault | 65.2 | 66.1 |

I kept 1/16. With 1/12, a leader that delays each command by 6 ms stayed within its deadline. The former 1/24 gave 2 ms. **The longer interval saved
no CPU that I could measure** (1.38 cores at peak load in one run, against 1.31 to 1.41), so the blocks are not the whole of a manager's cost.

The worst sustained case is no longer a lying leader. It is the honest north, after the faulty east has been excluded and withholds its votes.

## What was wrong at first

| found by | fault | change |
| --- | --- | --- |
| the search | The faulty manager had its own view skipped in advance. Nobody entered it, so nobody excluded it, and the last-ranked manager led 50 terms of 1 s: p99 203 ms. | A leader excludes a successor that does not take its turn. |
| a stored strategy | A deposition counted only without the previous leader's complaint, which was meant to excuse a late choice of a successor. So the third manager chose the faulty one again. | The excuse holds only for a view that has just begun. |
| an old test | The successor of a deposed leader timed out while it fetched its base from a region at 200 ms. | The first block after a view change gets one more round trip, as before. |
| the simulator | I subtracted the measured validation time, which made a seed's run depend on the machine. | An estimate for each byte. |
| the review | Without a certified entry, a leader's claim in its pings set its deadline, and it could claim differently to each peer: **p99 688 ms on real processes**, and never deposed. | A manager ignores the claims about its own links. |
| the review | Bursts of empty blocks kept the window full, which suspended the timeout: a command took 795 ms. | One late block causes a complaint whatever the window and the credit. |
| the review | A leader that overspent its share of the event loop delayed its own blocks after they had been stamped. | The stamp follows the sender's own queue. |
| the review | A rejoin nonce ended a term while a follower still supported the leader's choice of a successor, and so deposed that successor: five times a minute. | The choice is over after half a second, before any term can end. |
| the review | A manager with links inflated to 850 ms led once two honest ones were excluded. | A far more distant last manager is never chosen. |
| the second review | A viewer's expensive commands made followers exceed their share at the leader, which dropped commands that they timed: three honest depositions in 12 s. | The sender keeps to the receiver's budget, by signer, and does not time what it has not sent. |
| the second review | A forwarded command was decoded on the stream's goroutine, 12 ms for a dense one, so a client that sent only to the leader could make its blocks late. The cost was measured, the attack only argued. | Each stream's gossip has a bounded queue and a goroutine. |

When I first stopped choosing the last-ranked manager at all, a slow manager came back sooner among leaders that all stall, and led 4.6% of the time where the
test allows 3.75%.

The backoff was first reset by any completed term. Among managers that each stall for up to 150 ms every 2 s, that gave 33 to 36 terms in two minutes, where 13 are
planned. It now falls by one for each full term, which gives 27 at most. The test's bound is 39, from the argument that each full term allows one failed and one
short term. I had first guessed twice the planned number, before the short terms came back.

**Not fixed at first** ([later](false-depositions.md)). At 0.1% loss, one retransmission on a link of 50 ms exceeds the 45 ms, so a faulty manager that seconds every complaint got an honest leader deposed
three times in two minutes, at a p99 of 93 ms. A timeout above the round trip would miss the goal of 150 ms for a failed leader.

The 20 constants do not count a few ratios in the code, such as the half second as half of the short term, nor the pool's limits for large commands.

## Thirty random networks

`quorate-lab search --evaluations 6 --load examples/strategies --round-trips …` ran on f0a6c36's policy, in virtual time and in all four positions. Each network has
round trips drawn from 20 to 60 ms, and in six of them one region is at 200 ms. The bound is the design's model of the worst minute. Six evaluations are a short search.

| networks | worst p99 above the bound of its position | worst region or operator above the network's bound | honest managers deposed |
| --- | ---: | ---: | --- |
| 24 within 60 ms | at most 12 ms | at most 22 ms | none |
| 6 with a region at 200 ms | 55 to 86 ms | 56 to 94 ms | in all six |

**The distant region missed the goal of 25 ms,** until [bulk data was limited](false-depositions.md#bulk-data) and [the handover lost its gap](early-blocks.md). Each of the six strategies that depose an honest leader has a client that sends commands of
0.8 to 2 MB to only some managers. I traced two. The new leader proposes that backlog, which fills its window of 8 MiB, and must then wait for a commit. The faulty manager
withholds its votes, so that commit needs the distant region. Since the first review, a late block causes a complaint whatever the window.

I first suspected the window's 96 blocks, and lengthened the interval at half of them. That changed almost nothing, and the trace showed bytes, so I reverted it.
The likely fix has two parts: the leader keeps part of its window for small commands, and followers do not time a large one while the rest is full. Excusing a full window
altogether would return the stall of 795 ms.

## Faulty from the start

`quorate-lab search --seed 31 --faulty-from-start --evaluations 8` lets the manager inflate its links before they are certified. On the reference network, in virtual time,
p99 is 91, 121, 123 and 78 ms for the four positions, and 136 ms for the worst region or operator. That is above the first review's 105 ms and above the target.

## Failed terms still help a faulty leader

Whatever deposes honest leaders raises the limits for the next faulty one. At ten times the fleet, the workers' handshakes and the setup depose five to seven within 30 s.
The limits then reach 4 s, and a slow manager leads a whole term. Adding three times the recent peak cost of a block to the 45 ms gave one to five depositions, but no
clear gain in p99, so it is not in the code.
