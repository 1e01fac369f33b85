# How late a leader may be

## Problem

A follower cannot tell a stall from a crash, so a fixed timeout of 45 ms deposed honest leaders whenever managers paused ([TEST-5](bugs/test-5-stalls-depose-leaders.md)). The remedy was a count
of failed terms, each of which quadrupled the limits. It reacted only after the harm, overshot to 4 s, and gave those 4 s to a faulty leader too ([HALT-14](bugs/halt-14-raised-limits.md)). It had
grown four exceptions, beside a separate credit for late pings. The same overshoot failed seed 2873 of [the composed schedules](schedule-search.md).

## Decision

**A leader may be as late as the other managers have recently been.** A follower records each other manager's late probes and late blocks, and its own pauses and syncs, by the second. The leader's
own delays never count in its favor, so a faulty one gets only what honest ones have needed. That replaces the count, its exceptions and the credit. [The manual](../docs/internals/leadership.md#deadlines) has the limits.

- The worst second is ignored, so one killed or paused manager slows no later failover.
- A delay counts for at most 6 s over its age in seconds. The pauses of a garbage collector thus last for the minute, and the seconds of a fleet's start soon fade.
- Delays before a view's first commit do not count, because the previous leader can cause them.

## Results

All figures are from virtual time on the reference network, at 100 commands/s for two minutes. Each cell is the worst effect p99 of three seeds in ms, and the depositions of honest leaders in all three.
"Before" is without the fixes of [HALT-23](bugs/halt-23-leader-policy-gaps.md) too. Each manager pauses for a random time.

| noise | no faulty manager: before; after | it seconds complaints | it also stalls as the leader |
| --- | --- | --- | --- |
| 0.1% loss | 69, 0; 70, 0 | 97, 1; 97, 0 | 100, 1; 100, 0 |
| up to 100 ms every 5 s | 84, 14; 75, 0 | 124, 19; 117, 0 | 136, 14; 129, 0 |
| up to 150 ms every 2 s | 149, 36; 141, 1 | 187, 23; 176, 0 | 488, 26; 205, 1 |
| up to 200 ms every 20 s | 82, 10; 76, 2 | 123, 11; 112, 1 | 156, 16; **170**, 0 |
| up to 400 ms every 5 s | 198, 30; **268**, 0 | 381, 30; 353, 0 | 594, 33; 444, 1 |

The two bold cells are costs. Waiting for a pause of 400 ms takes longer than deposing its leader, and a faulty leader's one stall in a minute lasts twice as long as the honest ones.

To find a faulty leader's room, it held its blocks for 35 to 400 ms, every 1.1 to 4.4 s. The cells are the worst of those 21 strategies, as the mean p99 of two seeds at 60 commands/s.
With pauses of up to 20 ms, every row gave 96 to 99.

| factor for a stall; for the total | pauses of 50 ms | 100 ms | 150 ms | honest depositions at 150 ms |
| --- | ---: | ---: | ---: | ---: |
| the count of failed terms | 97 | 143 | 204 | 277 |
| 2; 2 | 103 | 148 | 247 | 0 |
| 2; 1.5 | 100 | 137 | 238 | 0 |
| **2; 1** (kept) | 101 | 131 | 222 | 0 |
| 1.5; 1 | 100 | 131 | 195 | 3 |

The last row is better here, but lost 18% of the views in the test of TEST-5, through depositions that began in the first seconds. With eight seeds of that test it had 12 depositions, and the kept row 8.

**Rare loss needed one more term.** Probes miss most short delays. At 400 commands/s and 0.03 to 0.3% loss, with a manager that seconds every complaint, 24 runs had 17 depositions with the count
of failed terms, and 4 with the kept row. A total below 480 ms now counts fourfold, up to that value, as the earlier credit did. That leaves 1 deposition, and gives 102 and 139 ms in the first two
columns. The other figures of this entry precede that change.

## What failed

- **Only a limit on the minute's total.** Among pauses of 400 ms, a leader that was always 70 ms late led for 5.1% of the time, where a test allows 3.75%. The limit on each second gives 0.8%.
- **[The rules of `caa1d95`](false-depositions.md)** were not ported or measured. They scale the limits with a high percentile of the last 3 s of probes, which a pause every few seconds does not reach. They also add
  a ping field, a vote on slow leaders and doubling exclusions. Only their allowance for one retransmission was taken.

The pauses stand in for garbage collection. Nothing ran at ten times the fleet.
