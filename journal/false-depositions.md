# False depositions, and what bulk data costs an honest leader

**Partly ported.** This entry describes the unreleased commit `caa1d95`, to which its tests and figures belong. [HALT-23](bugs/halt-23-leader-policy-gaps.md) has the bulk window,
the cap after a large block, the rule for full blocks and the distant manager's choice. [Another rule](leader-tolerance.md) replaces the adaptive limits. The rest is not in the product.

## Problem

On separate machines without any fault, honest leaders were deposed 13 times in 40 minutes, where the goal is once in an hour. Each failed term also raised the limits for the
next faulty leader. On one machine, the worst runs of the headline were those in which followers had complained about an honest leader.

## What the noise looks like

A temporary build logged every overdue block, late ping, pause and long execution, on four machines of 4 cores at peak load and an MTU of 1,500.

- **The noise comes in periods, and has a long tail.** The margin was 10 to 25 ms, and single blocks were up to 47 ms overdue beyond it. The fixed 45 ms was therefore just too short in
  the noisy periods, and needlessly long on a quiet machine.
- **One machine is often worse than the others.** Its terms added 200 to 500 ms of overdue time, for minutes on end. Nothing distinguishes it from a leader that is slow on purpose, and it should not lead.
- **The credit was nearly always at its cap** of 480 ms. On a quiet machine, the setup filled it, and a leader that was 32 ms slow then led for 1.2 to 2.7 s. That was three quarters of the closed loop's regression.

## Changes

The two first runs used the same machines, one after the other, so the noise differed.

| policy | minutes | depositions | exclusions without a view change |
| --- | ---: | ---: | ---: |
| Fixed limits | 14 | 2 | |
| Limits that grow with the margin; a leader that all followers find slow is not chosen again | 25 | 2 | 13 |
| That leader also hands over at once; repeated exclusions double (**kept**) | 60 | 1 | 12 |

In the second run, all 15 events hit one machine, which returned every minute. Both depositions came late in a term for which it had been excluded already. The third row follows from that.

- **The limits are 40 ms and two margins, and 110 ms and four.** The leader has no part in the margin. A stall timeout is also at least the round trip, since one retransmission costs that much.
  At 0.1% loss, a faulty manager that seconds every complaint used to depose three honest leaders in two minutes. `TestNoiseDeposesNoHonestLeader` now has that case.
- **All three followers must find a leader slow.** With two, the faulty manager and one false alarm would exclude an honest leader at a third of the limit. Its veto only keeps the ordinary rules in force.
- **The credit is capped by the current margin,** so it ends 3 s after the jitter does.
- **One term that has needed no backoff ends it.** Before, seven failures in a setup left the limits raised for a minute.
- **The backoff of the timeout stops at 1 s instead of 4.** In one of 3,000 composed schedules, three honest leaders were deposed, probably because the test ledger forwards nothing, and a silent faulty one then got 1.9 s.
  The same cap on the overdue limit gave 40 terms among managers that all stall, where the test allows 39.

**Wrong guess:** that a slow leader should always hand over. Among managers that all stall, that gave 81 terms in two minutes, where the test allows 39. It now does so only for a successor that is not excluded.
My first measure of a slow term was the rise of the balance, which also rises when credit fades.

**Not built:** an overdue account for each operator. It could tolerate five times the random pauses at the same p99 for one operator, but a leader can aim its pauses, so it needs statistics for each key.

## A distant manager chose the faulty one again

The search found this with a region at 200 ms. The distant follower saw a view end before its own timeout, and took the previous leader's complaint for that leader's choice of a successor.
It excluded nobody, so it handed over to the same faulty manager. That excuse now holds only while the choice is recent. The two strategies fell from 390 and 352 ms to 328 and 332.

## The base of a distant follower

A faulty leader that served only the follower at 200 ms gave a p99 of 491 ms, 143 above the model's bound. That follower echoed only the blocks that it got after the others' complaints, so
they had to fetch a few earlier ones before the next view. It now sends those with its closing vote: 362 ms. A strategy with a fork fell from 352 to 323 ms.

## Bulk data

| fault | change | measured by itself |
| --- | --- | --- |
| A colluding client's backlog filled an honest leader's window, so small commands waited for a commit, and the leader was deposed. | Bulk data is added only while less than 1 MiB is uncommitted, and is not timed until a round trip after that. | With a region at 200 ms, in virtual time: no deposition instead of two, and a highest latency of 358 ms instead of 487 |
| The client left out one follower, which then received and verified 850 KB inside the block. | The leader sends the command ahead. A peer that forwards it can no longer end that wait at once. | no |
| A command was hashed again for each peer, and once more for the validation. | It is found by its signature, and compared. | 0.6 to 1 ms for each of those four passes, in a profile |
| The lookup of a service hashed a name of 850 KB byte by byte. | A name above the limit is not looked up. | 3.5 ms of the serial thread, in a profile |

Excusing a full window was the other option for the first row. A faulty leader would then fill it with a colluding client's budget, and gain one commit delay every 4 s.

**Together, these changes did not move the headline on a quiet machine.** Under `manager-1-stall`, alternated runs of 45 s gave a p99 of 102.1, 104.9 and 107.1 ms before all changes of this entry and
early blocks, and 104.2, 105.0 and 102.5 after. The complaints about honest leaders fell from three to none. I kept the leader's early copy because it closes an attack
on one follower's link, not for its speed.

## A large block bought the next leader half a second

A successor's first block was due a round trip and 200 ns for each byte after the last large block, so that it could fetch a withheld base on a slow link. A review had any client send 2 MiB just before an honest
term ended. The faulty successor then stalled for 440 ms in every term: a p99 of 311 ms in virtual time. The allowance is now a round trip and at most 20 ms, which gave at most 96 ms over 14 cases.
The price is that a faulty leader can get its successor deposed with a large base on a slow link. Ending each term without bulk data would keep the allowance, but a term of 1 s has no room for that.

## Two gaps in the timing

A review argued both.

- Followers forwarded three commands a millisecond, and a faulty leader could serve a burst at that rate. They now forward 16 of those that have waited for 20 ms. A flat 16 would copy every command three times at high rates.
- A full block restarted all timers until the next block, so colluding keys could hide censorship. It now restarts them once, and only for the signers that it includes, because an honest leader lets signers take turns.
