# Early skip votes or plain rotation

## The problem

The leader changes with every view, so a liar leads one view in four and cannot stop commits. It can still hold each of its proposals until just
under the timeout. Suspicion with early skip votes removes that wait, and is the largest piece of heuristics in the consensus core
([leader-policy.md](leader-policy.md)). The question was whether it is worth that.

## The alternative

Commit `717db82` (branch `experiment/plain-rotation`), on `60502bf`. A manager votes to skip only its current view: after the timeout, for an
invalid block, or to join two others. There is no probation, and an unavailable leader is waited for too. The timeout is the same on both sides.

## Results

[vote-rounds.md](vote-rounds.md#method) has the method. The machine was shared and busy; `load` is its load average on 32 cores.
Latencies are p50 / p99 in ms.

In virtual time:

| liar | suspicion | plain rotation |
| --- | ---: | ---: |
| none | 74 / 110 | 74 / 110 |
| slow, manager 0 | 86–87 / 125–126 | 113 / 203 |
| slow, manager 1 | 97 / 132–133 | 115–116 / 185 |
| slow, manager 2 | 96 / 139–140 | 117–118 / 202 |
| slow, manager 3 | 75 / 115–116 | 110–112 / 232–233 |
| unsuspected, manager 0 | 85 / 123–124 | 85 / 123–124 |
| unsuspected, manager 1 | 89 / 129–130 | 89 / 129–130 |
| unsuspected, manager 2 | 93 / 137–138 | 93 / 137–138 |
| unsuspected, manager 3 | 81 / 122 | 81 / 122 |
| inflated, manager 0 | 93 / 142 | 93 / 142 |
| inflated, manager 1 | 94 / 131 | 94 / 131 |
| inflated, manager 2 | 103–104 / 153 | 103–104 / 153 |
| inflated, manager 3 | 78 / 117–118 | 95–96 / 161–162 |

In the lab, with `slow` on manager 2. The runs of seed 13 were not completed.

| seed | design | load | effect | ack | read | skipped views |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| 11 | suspicion | 80 | 108 / 170 | 101 / 159 | 79 / 161 | 121 |
| 11 | plain rotation | 193 | 132 / 217 | 125 / 213 | 61 / 155 | 0 |
| 12 | suspicion | 81 | 106 / 163 | 102 / 154 | 72 / 167 | 105 |
| 12 | plain rotation | 55 | 135 / 231 | 129 / 223 | 62 / 155 | 0 |

With `slow` on manager 1. The first two seeds met the highest load of all, and seed 12 has the opposite result, with twice the load on the slower side.

| seed | design | load | effect | ack | read | skipped views |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| 11 | suspicion | 196 | 126 / 205 | 120 / 197 | 75 / 173 | 82 |
| 11 | plain rotation | 425 | 175 / 373 | 168 / 361 | 69 / 203 | 0 |
| 12 | suspicion | 383 | 140 / 347 | 134 / 344 | 81 / 233 | 74 |
| 12 | plain rotation | 182 | 142 / 220 | 137 / 212 | 63 / 170 | 0 |
| 13 | suspicion | 45 | 108 / 172 | 101 / 146 | 72 / 168 | 99 |
| 13 | plain rotation | 35 | 133 / 217 | 127 / 194 | 61 / 162 | 0 |

## Decision

Suspicion stays. In virtual time it takes the p99 under the worst liar from 232 ms to 153 ms, and only that meets the target of 170 ms. Without a
fault the two are identical there.

- **The worst lie changes.** Under suspicion, stalling openly gives at most 140 ms, so the liar does better by staying unsuspected. Against that liar
  suspicion gains nothing, except on manager 3, whose inflated round trip it does not excuse.
- **Being skipped is not free.** Without a fault the p99 is 110 ms. With the liar skipped it is 115 to 140 ms, because every quorum needs the slowest honest manager.
- **It has a cost that plain rotation lacks.** At a load above 100, fault-free lab runs skipped honest leaders: 98 views in one run of 15 s.
