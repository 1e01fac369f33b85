# Proposing before the parent's certificate

## The problem

A command waits for the next proposal, and a leader proposes only when it holds a lock on the parent. On the reference network that is
every 35 ms. If it proposed on the parent's proposal, the interval would be one hop, 18 ms. I expected that to take about 25 ms off the p99
under a liar. **It took off 7 ms in virtual time and none in the lab, so it is not merged.**

## The alternative

Commit `85deb12` (branch `experiment/early-proposals`), on `60502bf`.

- A leader proposes with its vote for the parent, in the same sync, without a justification.
- It also proposes across one view that it has voted to skip, if the previous view of that leader was skipped. Its own suspicion is not
  enough: if the others do not share it, it would waste its view in every rotation.
- Every manager holds the proposal aside until it has the lock and the skip certificates. The rules for a block vote are unchanged.

## What else has to change

**A leader must be able to skip after proposing.** Suppose that its proposal is never justified, and the liar is silent. The two honest followers
vote to skip. With the header that is a lock, on a block that can never be valid, and the third skip vote would be the leader's. The view
never ends. The model finds this in two views (variant `no-skip-after-proposing`). So a leader whose proposal is unjustified withdraws it with a skip
vote, and those who hold the proposal follow at once.

This is safe, because the safety argument uses only one vote per manager and one proposal per honest leader in a view. It is live: if
an honest manager votes for the block, the block is justified and that manager serves it, so a lock on it is usable; if none does, all
three skip. The costs are one view that commits nothing, and one kind of evidence: a proposal with a skip vote no longer proves a lie.

**The floor of a rejoin covers two more views.** A manager that lost its disk may have proposed two views past the commit that ends its
rejoin, so it must not propose there. If it leads the second of them, that view times out. This is by argument: the model has no disk loss.

**The leader's vote is measured less strictly.** It used to travel with the proposal. Now the leader may get its justification from a
follower, so it is allowed a round trip, and so is a liar.

| check | result |
| --- | --- |
| model, 2 views | 146,401 states, no violation |
| model, 3 views | 15,454,377 states, no violation; 4 views were not run |
| model, voting for an early proposal without its justification | violates agreement |
| simulator, 10,000 schedules, without its check that a leader never both proposes and skips | no violation |

## What was wrong at first

The model and the simulator passed from the first run. Both mistakes were in timing, and showed in virtual time.

| version | observation | cause |
| --- | --- | --- |
| the leader's vote measured as before | No fault: p99 136 ms, and 182 suspicions at one manager in a minute. In the lab, 216 ms at a load of 267. | Honest leaders seemed to withhold their votes. |
| withdrawing on entering the view | `slow` on manager 0 or 1: p99 236 and 230 ms. | Two skip votes and the liar's header are a lock, which forms before the skip certificate. The next leader entered on it and withdrew. Two failed views dropped the suspicion, and the cycle repeated. The leader now waits one commit grace. |

## Results

[vote-rounds.md](vote-rounds.md#method) has the method. The machine was shared and busy; `load` is its load average on 32 cores.
Latencies are p50 / p99 in ms.

In virtual time. The liar never proposes early itself.

| liar | on the certificate | early |
| --- | ---: | ---: |
| none | 74 / 110 | 73 / 101–102 |
| slow, manager 0 | 86–87 / 125–126 | 88 / 128 |
| slow, manager 1 | 97 / 132–133 | 99 / 124 |
| slow, manager 2 | 96 / 139–140 | 101–102 / 133–134 |
| slow, manager 3 | 75 / 115–116 | 75 / 110–111 |
| unsuspected, manager 0 | 85 / 123–124 | 81 / 118 |
| unsuspected, manager 1 | 89 / 129–130 | 83 / 118 |
| unsuspected, manager 2 | 93 / 137–138 | 89 / 123 |
| unsuspected, manager 3 | 81 / 122 | 84 / 132 |
| inflated, manager 0 | 93 / 142 | 93 / 137 |
| inflated, manager 1 | 94 / 131 | 88–89 / 123–124 |
| inflated, manager 2 | 103–104 / 153 | 104 / 146–147 |
| inflated, manager 3 | 78 / 117–118 | 78–79 / 119–132 |

In the lab, without a fault:

| seed | design | load | effect | read | blocks/s | cores | consensus kB/s | skipped views |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 11 | on the certificate | 32 | 83 / 119 | 51 / 122 | 24 | 0.64 | 525 | 0 |
| 11 | early | 40 | 80 / 113 | 55 / 112 | 47 | 0.75 | 756 | 0 |
| 12 | on the certificate | 27 | 79 / 120 | 48 / 118 | 25 | 0.65 | 494 | 0 |
| 12 | early | 29 | 77 / 108 | 51 / 107 | 48 | 0.68 | 692 | 0 |
| 13 | on the certificate | 132 | 103 / 171 | 51 / 125 | 20 | 0.58 | 472 | 98 |
| 13 | early | 175 | 88 / 142 | 57 / 115 | 36 | 0.66 | 588 | 180 |

With `slow-unsuspected` on manager 2. On the branch this liar builds its block early and sends it late, so it also omits commands, and can
become suspected for that. The load was high in most of these runs, so they say little.

| seed | design | load | effect | read | blocks/s | cores | consensus kB/s | skipped views |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 11 | on the certificate | 109 | 105 / 164 | 69 / 156 | 22 | 0.58 | 465 | 0 |
| 11 | early | 81 | 111 / 184 | 83 / 159 | 38 | 0.74 | 798 | 183 |
| 12 | on the certificate | 166 | 128 / 211 | 73 / 168 | 17 | 0.52 | 386 | 30 |
| 12 | early | 172 | 119 / 254 | 83 / 193 | 30 | 0.62 | 595 | 142 |
| 13 | on the certificate | 47 | 103 / 171 | 69 / 163 | 28 | 0.69 | 473 | 64 |
| 13 | early | 142 | 110 / 187 | 75 / 165 | 26 | 0.62 | 506 | 0 |

## Why it gains so little

The block rate did double, from 27 to 52 a second in virtual time, yet the median fell by 1 ms. A vote still waits for the lock on the parent, which
needs the votes of the view before. With equal distances that lock arrives together with the early proposal. On the reference network the
proposals take the short links between neighbours, and the votes must cross the long ones. The proposals run ahead, and what a command saves before its
proposal it mostly waits after it. With a liar, the tail is the liar's own view, in which it simply does not propose early.

Voting before the justification would remove that wait, but it is another protocol with another safety argument. I did not build it.

## Decision

Proposals stay on the certificate. Early proposals gain 9 ms of p99 without a fault (6 and 12 ms in the two quiet lab runs), where the target is met
anyway, and 7 ms under the worst liar. They cost twice the blocks and syncs, 5 to 17% more CPU, 25 to 44% more consensus traffic, a kind of
evidence, and a leader policy that broke twice. The inflated round trip alone is worth 16 ms to the worst liar, so the policy is
the better place to look; commit `aa5036d` has since tightened that cap.
