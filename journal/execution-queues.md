# Queues of blocks, and managers of unequal speed

**Ported.** This entry describes the unreleased commit `caa1d95`, to which its tests and figures belong. The product has both rules, with the changes and figures in
[HALT-23](bugs/halt-23-leader-policy-gaps.md).

## Problem

The fourth review showed that a leader can fill its followers' execution queues while every block and vote arrives in time. The first fix charged
it for a queue of over 32 blocks, but only if those held commands that the follower had not seen. That left 251 ms, and it was the wrong kind. Unseen commands are only one way for a leader to be
faster than its followers. A faster machine is another, and needs only a client that keeps the orchestrator busy.

All figures are effect p99 in ms, in virtual time on the reference network: one seed, 100 commands/s and 60 s, beside a backlog that gives every block the stated cost. A real block with one key's
commands costs up to about 10 ms, and one with only backlog about 17. **No faulty leader of this kind ran on real processes.** A client alone did, at 30,000 scale commands a second: the other
operators had a p99 of 117 and 131 ms, on two disturbed machines.

## A queue that nobody has certified is the leader's delay

A follower knows how long a block has waited, but not whose fault that is. The options were these:

| option | why not |
| --- | --- |
| A budget of commands for each key, in the state | It bounds cheap commands only. One command can cause thousands of task changes, and a burst large enough for T7 is 0.8 s of saturation. |
| Charge the wait | One slow follower complains about honest leaders, and the faulty manager seconds it. The fourth review measured 229 ms. |
| Charge it if all three followers wait | The leader runs between the speeds of the fastest and the second follower. |
| **Charge it until the block is certified** | Chosen. An honest leader sees the same commits, and slows down. |

The faulty manager could still vote only at the leader, who then sees timely commits that a slow follower lacks. So a leader's votes carry its newest certificate. In 12 such scenarios, 9 had an honest leader
deposed without that, and 1 with it.

An honest leader did not pause after a saturated block, so that a withheld vote could not lower the throughput. It now does, once its commits are later than the longest round trip explains.

| cost of a block | scenario | before | after |
| ---: | --- | ---: | ---: |
| 6 ms | equal machines (control) | 116 | 113 |
| | the faulty leader is twice as fast | 303 | 171 |
| | ten times as fast | 320, for ever | 117; deposed |
| | honest leaders, a silent manager, and a follower at half speed | 341 | 167 |
| 17 ms | equal machines | 156 | 147 |
| | the faulty leader is twice as fast | 812 | 213 |
| | ten times as fast | 1,246, for ever | 161; deposed |
| | honest leaders, a silent manager, and a follower at half speed | 958 | 235 |

The last row of each group is the gain of the pause alone. The allowance first came on top of the deadline's three executions of the block itself, which only the leader's vote needs. Without them, a
leader in position 2 with blocks of 4 ms is deposed (124 ms) where it was not (197), and no further honest leader was deposed with followers up to three times slower.

## A slower manager must not fall behind

I saw gaps of 2 to 16 s in those runs, before and after, and filed them under "a slow manager is a second fault". A reviewer showed that 5% is slow enough. The faulty manager leads as fast as two followers
certify, and then withholds its votes. Commits wait for the third, the honest successor is deposed, and the faulty manager leads again.

Followers now pause for up to half of each execution while a peer's ping shows that it is behind. The leader needs no rule: an honest one follows its commits, and a faulty one is charged for the queue.

| cost of a block | the third manager needs | before | after |
| ---: | --- | ---: | ---: |
| 4 ms | the same time | 128 | 135 |
| | 10% more | 782 | 144 |
| | 25% more | 1,225 | 164 |
| | 45% more | 2,778 | 178 |
| 10 ms | 10% more | 412 | 177 |
| | 45% more | 1,639 | 215 |

Those runs lasted 40 s, and paused from the first block of lag. That cost the control 7 to 12 ms, so the pause now begins at a lag of 20 ms.

## What remains

- A manager that needs twice the time still falls behind: gaps of 3.9 and 4.4 s. A longer pause would cover it, but any manager can claim a lag, and would then halve the throughput.
- A leader that is deposed for its queue has already had it certified by a faster follower, so the others must execute it. With blocks of 17 ms that delayed commands by 0.85 s, once for each exclusion,
  which is a p99 of 309 ms in that minute. With 10 ms it is 170.
- A client that sends 8,192 commands to the leader alone deposes it, if followers verify on one core. With two they do not.
