# One vote round or two

## The problem

With four managers, one vote round is enough to commit. The price is unusual rules: a lock may count skip votes, may exist without an
honest block vote, and is unusable until its block is held. PBFT and Simplex have simpler rules and a second round. The [starting
design](starting-design.md) calculated that round at 16 ms of p99 without a fault, and 27 ms with a liar. Nobody had measured it.

## The alternative

Commit `d2c2d45` (branch `experiment/two-vote-rounds`), on `60502bf`. Three first-round votes notarize a checkpoint. Each manager
that voted for it then signs a finalize vote, syncs it and sends it to all, and three of those are the commit certificate.

I gave the two rounds every advantage that Simplex has. The next view starts after the first round, so the block rate is the same. A
finalize vote shares its sync with whatever else is due. A read waits only for the manager's last finalize vote. The prototype keeps
the existing lock and skip rules, and does not resend finalize votes, so it measures the cost and not the simpler rules.

## Method

**The lab.** `scripts/measure --duration 15s --seed N SCENARIO`: peak load on the reference network, the two builds alternately, on seeds
11 to 13. Every run applied all 6,000 commands and had no violation. The machine was shared and busy. The runs had `nice -10`, but a
load average (`load`, on 32 cores, at the start) above about 100 still adds tens of ms, and causes skipped views without a liar. CPU is
the mean over the four managers. Latencies are p50 / p99 in ms.

**Virtual time.** The first lab runs met a load of 200 to 400, where two runs of one build gave a p99 of 206 and 347 ms. So commit `d2e1f20`
(branch `experiment/protocol-latency`) runs four real `consensus.Core`s with their leader policies on a simulated clock: the reference
network, 1 ms of processing for each hop, 400 commands a second from all regions, 60 s. A command takes effect when a certificate has reached its client and one
worker in a random region. The lab waits for all of a command's workers, so it reads higher. The branches for the vote rounds, early
proposals and plain rotation have the same test. Tables give the range over seeds 11 to 13.

```sh
go test ./internal/verify/simulation -run ProtocolLatency -latency-seed 11 -v
```

Each simulated liar withholds its votes in honest views. `slow` holds its proposals until just under the timeout. `unsuspected` uses
the slack and the threshold of the suspicion rules. `inflated` also lies about its round trip from the start. All figures are for the
leader policy of `60502bf`, the first version in [leader-policy.md](leader-policy.md).

## Results

In virtual time:

| liar | one round | two rounds |
| --- | ---: | ---: |
| none | 74 / 110 | 92 / 125 |
| slow, manager 0 | 86–87 / 125–126 | 111 / 149–150 |
| slow, manager 1 | 97 / 132–133 | 127 / 164–165 |
| slow, manager 2 | 96 / 139–140 | 124 / 172–173 |
| slow, manager 3 | 75 / 115–116 | 93 / 139 |
| unsuspected, manager 0 | 85 / 123–124 | 110–111 / 149 |
| unsuspected, manager 1 | 89 / 129–130 | 118 / 163 |
| unsuspected, manager 2 | 93 / 137–138 | 122 / 171 |
| unsuspected, manager 3 | 81 / 122 | 101 / 142–143 |
| inflated, manager 0 | 93 / 142 | 118–119 / 166 |
| inflated, manager 1 | 94 / 131 | 123–124 / 163 |
| inflated, manager 2 | 103–104 / 153 | 132 / 185–186 |
| inflated, manager 3 | 78 / 117–118 | 98–99 / 144–146 |

In the lab, without a fault. `signatures/s` is verifications per manager.

| seed | design | load | effect | read | cores | signatures/s | skipped views |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 11 | one round | 32 | 83 / 119 | 51 / 122 | 0.64 | 610 | 0 |
| 11 | two rounds | 33 | 107 / 152 | 51 / 96 | 0.68 | 681 | 0 |
| 12 | one round | 27 | 79 / 120 | 48 / 118 | 0.65 | 610 | 0 |
| 12 | two rounds | 39 | 103 / 146 | 43 / 95 | 0.70 | 695 | 62 |
| 13 | one round | 132 | 103 / 171 | 51 / 125 | 0.58 | 599 | 98 |
| 13 | two rounds | 97 | 111 / 174 | 46 / 97 | 0.66 | 656 | 0 |

With `slow-unsuspected` on manager 2:

| seed | design | load | effect | read | cores | signatures/s | skipped views |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 11 | one round | 109 | 105 / 164 | 69 / 156 | 0.58 | 582 | 0 |
| 11 | two rounds | 42 | 136 / 189 | 70 / 144 | 0.68 | 643 | 47 |
| 12 | one round | 166 | 128 / 211 | 73 / 168 | 0.52 | 555 | 30 |
| 12 | two rounds | 162 | 148 / 225 | 73 / 158 | 0.61 | 618 | 87 |
| 13 | one round | 47 | 103 / 171 | 69 / 163 | 0.69 | 610 | 64 |
| 13 | two rounds | 48 | 135 / 205 | 70 / 151 | 0.69 | 644 | 107 |

## Decision

One round stays. In virtual time the second costs 15 ms of p99 without a fault and 32 ms under the worst liar, which takes 153 ms to 185 ms,
past the target of 170 ms. On the two seeds with a quiet machine the lab shows more without a fault: 24 ms at p50 and 26 to 32 ms at p99. A liar
makes the second round dearer, because it withholds its vote and each round then waits for the slowest honest manager.

**What I did not expect:** reads are faster with two rounds, by 23 to 28 ms at p99 without a fault. A read waits for the commit of the
manager's last vote. My explanation, not measured separately, is that finalize votes are cast at nearly the same time everywhere, whereas
the leader casts its only vote a full round trip before it sees the commit. Effect latency is the headline, so this does not change the
decision.
