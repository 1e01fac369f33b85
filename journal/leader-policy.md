# When to skip a leader

## The problem

At 400 commands a second for 60 s, a p99 target leaves 240 commands, or 0.6 s of traffic, for everything that goes wrong. A timeout
on the reference network is about 150 ms, so a liar may be waited for about three times a minute. It must be skipped without waiting
the rest of the time, and it must not be able to cost much while staying unsuspected. Honest managers stall too.

[docs/internals/protocol.md](../docs/internals/protocol.md#replacing-leaders) has the rules. These are the reasons.

## Decisions

**The early skip is sent on entering the previous view.** The [starting design](starting-design.md) sent it with the previous vote. A lock needs two
votes and a skip certificate three, so the next leader would have waited for the slowest manager. Two views early would be
better still, but the floor of a rejoin covers only one.

**An unavailable peer is not a suspect.** A closed stream or a ping that says "not voting" skips its views at once, and leaves
no record. A restart costs no timeout and no probation.

**Distance is the minimum round trip, capped near the median.** With a smoothed value, a liar delays its pings and buys the
same delay for its proposals. The cap is measured below.

**Delay accumulates.** A plain threshold lets the liar sit just under it in every view. Here only the slack is free in every view,
and a 60 ms burst takes 30 timely views to earn back.

**The leader's own vote is measured.** A liar that is late only to one follower makes that one skip early. If it also withholds its
vote, its blocks lock but never commit, and the other two followers see nothing late.

**Only the application's work blames a leader.** The liar can start the timer at the followers alone, by showing only them a rejoin
nonce or a vote. They still skip, but suspect nobody.

**Voters relay blocks of every size.** My first limit was 64 KiB, to save bandwidth, and my second 1 MiB. A liar can pad its block past
such a limit, withhold it from the next leader, and make that one look late by a fetch. Above 1 MiB
[one voter relays](protocol-and-security-review.md#third-review) and not two.

## What was wrong at first

The first version suspected at 30 ms of accumulated delay, for 10 s, 40 s and then 160 s.

| observation | cause | change |
| --- | --- | --- |
| On a fresh, idle cluster, three managers suspected the fourth of omitting commands. | A client sends once three managers are ready, so one old command was missing from one block. | One block adds at most 20 ms. |
| Fault-free runs on a machine with a load average of 20 to 45 skipped 86 of 367 views, and 1,158 of 6,372 at peak load. | Stalls of 10 to 100 ms, each of which cost an honest manager 10 s of its views. | 60 ms for a first offense, and 2 s, 16 s, 128 s. |

Both schedules give a silent liar one timeout and two probations in its first minute. The second is cheaper for a mistake.
`TestSuspicionExpiresWithBackoffAndATighterDeadline` checks the three gaps.

## The cap on distance

The lab's `slow` liar met the 170 ms target (159.5 ms over 60 s), but it is caught at once. To find the worst lie I swept the
delay from 0 to 120 ms in each position, with and without round trips inflated from the start, on four real cores in virtual time
(`go test ./internal/verify/simulation -run ProtocolLatency -latency-seed 11 -v`). Real runs are about 12 to 20 ms above these figures.

| rule | worst effect p99, ms | worst case |
| --- | ---: | --- |
| no liar | 110 | |
| true round trips | 153 | manager 1, 70 ms |
| inflated, cap at twice the median | 197 | manager 2, 80 ms, never suspected |
| inflated, cap at the median plus 20 ms (kept) | 158 | manager 2, 40 ms, never suspected |
| the same, and the delay counted from this manager's vote on the parent (commit 5d657ab) | 158 | the same |

An inflated round trip also raises the median to the larger honest value, so "twice the median" was 100 to 120 ms. I expected the
last row to gain about 13 ms, because a leader can enter its view long before a distant follower does. It gained nothing: the
omission measure already catches the same delays. It was dropped.

I rejected a cap of the sum of the other two round trips on paper. A liar can also deflate its round trip, since the echo in a ping is
its own claim, and would then have two managers suspect the most distant honest one. The kept rule equals the old one at medians up
to 20 ms, which is where that attack applies on the reference network. Its cost: an honest manager that is much farther away than
the other two is suspected sooner. Skipping its views is then faster than waiting, but `quorate status` shows the suspicion.

## Thresholds that follow the noise

Under overload, honest leaders were still suspected: on separate machines at five and ten times the fleet, about a quarter of all views
were skipped with no liar, and 11% under 1% packet loss. The slack follows the other leaders' mean excess, but stalls are rare and
large, so each leader in turn crossed its threshold and climbed to the 128 s suspicion.

My first idea was a slack that follows the peak. That would let one honest stall excuse a liar in every view for seconds. Raising the
*threshold* by the other leaders' recent delays excuses it only once, by the size of that stall.

Both versions ran at the same time on a machine with a load average of about 250, with 400 workers and 400 commands/s for 20 s, twice.
Skipped views at manager 0, and effect p99 in ms:

| case | fixed thresholds | following the noise |
| --- | --- | --- |
| no liar, no added delay | 168 and 89 skipped; 932 and 242 | 78 and 19; 437 and 225 |
| no liar, reference network | 41 and 88; 881 and 349 | 1 and 10; 1,026 and 365 |
| `slow` on manager 2 | 46 and 55; 1,090 and 514 | 63 and 43; 594 and 462 |

The latencies at that load are mostly noise. The counts are not: false skips fell by a factor of 2 to 40, and the liar is still skipped.

## Offenses that later stalls offset

That did not end it: 19 to 24% of the views were still skipped at five and ten times the fleet. I had assumed that honest leaders were being
suspected again and again, and logged every sample to find the rule. In a run with 39 of 213 views skipped there were **nine suspicions in all**.
One manager stalled for a second while 10,000 workers connected. Six seconds later it was the first to be late as the blocks grew to 400 kB, and
that second offense cost it 16 s, during which the other three stalled as long without consequence. Three faults:

| fault | change |
| --- | --- |
| Noise excused only later delays. The first to stall under a new load was always suspected, and any second offense within 2 minutes escalated. | An offense leaves a penalty, which the later delays of the others offset, as do timely views. |
| A timeout made a suspect whatever the noise, and added none. | It is a sample like the others. |
| A score that noise had excused stayed while the noise decayed. | The excused part decays too, unless the leader keeps being late. |

Timely views offset 2 ms each, which a liar could already spend unsuspected. A leader that is late in most views, or at once after a suspicion, gets
nothing from the others' delays, so a steady liar still meets 2, 16 and 128 s.

Four real cores in virtual time, for 2 minutes, each holding its messages for a random time now and then. The figures are the share of views
skipped, before and after, as means of 8 seeds. `stall_test.go` runs one seed of the first and last columns, and failed before.

| each manager stalls | honest leaders, no liar | a liar 25 ms late | a liar 70 ms late |
| --- | --- | --- | --- |
| every 2 s, up to 150 ms | 13%, 2% | 85%, 83% | 97%, 97% |
| every 5 s, up to 400 ms | 18%, 6% | 82%, 68% | 95%, 92% |
| every 20 s, up to 200 ms | 12%, 4% | 98%, 97% | 99.7%, 99.6% |

**The cost** is in the middle row: among stalls of 200 ms on average, a liar of 25 ms leads more views. On one machine, the run above now skips 0 of 175
views. On separate machines at ten times the fleet it was 43 of 306 before, and 6 of 319 and 13 of 308 with the rules of `daeca21`.
Real packet loss was not tried again.

The skips had cost no throughput. Without them the virtual cluster commits 1 to 2% *fewer* blocks, since a leader that is skipped cannot stall. The gain is that
the only suspicion stays available for a liar, and that `quorate status` accuses no honest manager.

Tried and dropped:

- **Resuming a liar's suspicion after an honest leader has displaced it.** No figure of the table changed.
- **A manager's own stalls as noise** (`daeca21`). The jitter of executions and syncs raised the thresholds. With `slow` at peak load for 12 s, effect p99 rose
  from 175, 175 and 185 ms to 194, 177 and 190 ms, and the longest commit gap from 106 ms to 122 to 139 ms. `slow-unsuspected:40ms` (157, 150, 150
  against 155, 151, 153) and `censor` (155, 147, 146 against 158, 146, 146) did not change. Own stalls now only offset penalties.

With the final rules, five pairs of such runs with `slow` gave 177, 166, 174, 167 and 170 ms before, and 172, 186, 173, 169 and 168 ms after. I have no log of
the run with 186. The sweep of delays in virtual time (`ProtocolLatency`, seed 11) changed in one figure, by 1 ms. `censor` and `slow-unsuspected` were not run
again after that last change.

## What a liar can still do

- Delay each proposal by the slack, plus the difference between its round trip and the real turnaround.
- Stall in single views between timely ones, for about twice as long in total as the honest managers stall.
- Leave out commands that are younger than its round trip, so that they wait one more view.
- Propose valid blocks that are slow to execute. That raises everyone's own execution time, which the slack forgives.
  Only the application can refuse such blocks.

## Pipelined views: two policies and a search

Everything above describes the policy of 741d9ee, for views of one block. With terms of 9 s, a faulty leader that is tolerated for one
term owns 15% of a minute's commands, so whatever it may do within a term becomes the p99. Two policies were built, and the
[search](strategy-search.md) chose.

| | commit latency (commit 5fa49d1) | deadlines (kept) |
| --- | --- | --- |
| A follower times a forwarded command until | it commits | the leader's block and vote arrive |
| and compares that with | the triangle of the other three managers, or other leaders' results, plus 10 ms | the leader's own round trip, plus about 4 ms |
| Worst p99 for positions 0 to 3, after 24 evaluations each | 18,799, 116, 299 and 93 ms | 90, 98, 116 and 80 ms |
| The same after 144 more, which also aimed at single regions | not run | 90, 126, 110 and 77 ms |
| Depositions in 70 s, no faulty manager: 0.1% loss; 1% loss with jitter | 14; 17 | 0; 0 |
| The same with pauses of up to 50 ms every 5 s; 150 ms every 2 s | 9; 35 | 0; 2 |

The first policy's objective in the third row already included single regions, and the second's did not. The two largest figures of the
first policy are not its measure's alone: a deposed leader could succeed itself, which the second policy forbids by a separate rule.

**Why commit latency lost.** A commit depends on the followers too. When the east withholds its votes, the honest south needs 67.5 ms,
and the triangle allows 60, so the margin is used up before any noise. Each lost packet then deposed an honest leader, and with two honest
managers excluded the faulty one led every view. No third manager can delay the leader's own block and vote.

### The bound

Before building the second policy I calculated what an ideal faulty leader achieves against it, by trying all claimed round trips in steps
of 2.5 ms. It needs to satisfy only two followers, and it can pretend that a client never reached it, so the commands of the starved
follower's region wait for a more distant follower's deadline. The figures are network delay alone, in the worst position:

| ranking and relay | two leaders take turns | only the best leads for long |
| --- | ---: | ---: |
| predicted latency, no relay | 135 ms | 135 ms |
| two longest round trips, no relay | 139 | 119 |
| two longest round trips, blocks relayed | 122 | 110 |
| two longest round trips, blocks and the leader's votes relayed (kept) | **115** | 110 |
| the same, if one complaint ended a term | 110 | 100 |

The margin and processing add 6 ms: a strategy written from this calculation gives 121 ms in virtual time. With true round trips the
bound is 90 ms. **So the target of 115 ms is missed, and tuning will not reach it.** A faulty south that claims 60 ms to everyone ties with
the north, and an honest south could really be there.

Rejected after the calculation, and not built:

- **Only the best manager leads for long.** It gains 5 ms, but doubles the rotations, and followers would have to enforce the short terms.
  One false report to one follower then deposes an honest leader.
- **One complaint ends a term.** It gains 5 ms, and lets one manager force a view change.
- **Pings that cannot be deflated.** With a tuned ranking that gave 102 ms instead of 110 on the reference network, and at most 1 ms on
  average over 30 random networks.
- **Ranking by the bound itself.** I expected this to be optimal. It gives 127 ms, because a faulty manager can raise the others' bounds
  more than its own.

### What was wrong at first

| observation | change |
| --- | --- |
| Followers refused to second the skipping of the last good successor. The honest leader's lone complaint stayed, and the faulty manager later used it to depose that successor in mid-term. | Followers always second. |
| With commands that take 1.5 ms each, 3 honest leaders were deposed in a minute. The mean local cost was dominated by short syncs. | Each cost is weighted by itself: 0 depositions. |
| A timeout margin of 55 ms gave a commit gap of 146 ms when the leader stopped. | 42 ms. |
| False rejoin nonces shortened three terms of each honest leader. Every one of the four worst strategies used them. | All leaders share one limit. |

Honest leaders are still deposed by rare, long stalls, most easily when the faulty manager seconds every complaint. That costs a view
change and a minute's exclusion, and accuses nobody.

### A second look at the bound

Every variant that I tried on paper failed on one symmetry. A faulty east that claims 60, 30 and 60 ms cannot be told from an honest east that
is really there, and the north and the west look just as distant, because each shares an inflated link with it.

| idea | why it fails |
| --- | --- |
| Compare two candidates without their mutual link. | The east may then inflate each link up to 60 ms or more, as before. |
| Compare a candidate with rivals that are measured without it. | The rivals' own scores still hold the inflated links, so the east still ranks second. |
| Cap the deadline at what the best of the other three would need. | One inflated link disqualifies the best honest leader, and then no manager qualifies. |
| Choose the successor by observed results, or avoid both ends of a complaint. | It acts after the first bad term, which is 15% of a minute. |
| Remember the lowest round trips for hours. | It loses to a manager that is faulty from the start, and deposes honest ones after a route change. |

At ten times the fleet, honest leaders were deposed during their own garbage collection. The timeouts now add three times the mean execution
time, and the overdue limit sixteen times. At peak load that is about 2 and 10 ms. The gain was not measured by itself.
