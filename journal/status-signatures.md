# Two witnesses or worker signatures

## The problem

One manager must not be able to forge a task's status. Either workers sign what they say and blocks carry it, or each manager reports what it
heard over mTLS and the state believes two of them. The [starting design](starting-design.md) chose witnesses to save signatures. They need claims in the state, rules
for recency and a rule for disputed exits ([witness-reports.md](witness-reports.md)), so the saving has to be real.

## The alternative

Commit `3f41f58` (branch `experiment/worker-signed-status`), on `60502bf`. A worker signs each heartbeat and each batch of facts once, and sends it
to all four managers. Each manager verifies it once, with a cached expanded key, and pools it. The leader includes what the parent lacks.
Execution applies the facts, and stores each worker's sequence number and time in the hashed state. Heartbeats alone start no block.

It is a prototype of the cost. Silence, inferred exits and the first status of a stream still use reports. Verification is not batched,
which might halve its cost.

## Results

[vote-rounds.md](vote-rounds.md#method) has the method. The machine was shared and busy; `load` is its load average on 32 cores.
Latencies are p50 / p99 in ms. The figures are per manager: signatures verified, and bytes sent to the three peers. The signatures are those
of consensus, commands and workers, from counters, and three peers' reports for each report signed.

At peak load on the reference network:

| seed | design | load | effect | cores | signatures/s | consensus kB/s | gossip kB/s | skipped views |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 11 | two witnesses | 32 | 83 / 119 | 0.64 | 610 | 525 | 407 | 0 |
| 11 | worker-signed | 95 | 86 / 133 | 0.76 | 2,741 | 539 | 1 | 54 |
| 12 | two witnesses | 27 | 79 / 120 | 0.65 | 610 | 494 | 350 | 0 |
| 12 | worker-signed | 44 | 90 / 137 | 0.78 | 2,672 | 515 | 1 | 0 |
| 13 | two witnesses | 132 | 103 / 171 | 0.58 | 599 | 472 | 400 | 98 |
| 13 | worker-signed | 96 | 85 / 133 | 0.81 | 2,663 | 551 | 1 | 122 |

## Decision

Witnesses stay. Worker signatures mean 4.4 times the verifications, and 0.76 to 0.81 core against 0.58 to 0.65. About 1,000 of the added
verifications a second are heartbeats, which grow with the fleet and continue when it is idle. At ten times the fleet that would be 10,000 a second,
about 0.4 core, and a log that never rests; this is extrapolated. Status is not on a command's path, and the load hides any difference in
latency: worker signatures were 14 and 17 ms worse at p99 on two seeds, and 38 ms better on the third, each time with the higher load on the slower side.

**My wrong guess was bytes.** I expected signatures to multiply the traffic between managers. They lowered it, from about 880 kB/s to 540 kB/s. The blocks
are about the same size, and witnesses add 350 to 410 kB/s of gossip: each manager sends a report up to every 20 ms, and repeats each fact in all of them until it
commits. Worker signatures need one copy of a fact and no gossip. If that traffic ever matters, send fewer or incremental reports first.
Commit `849a749` has since raised the interval to 50 ms; these runs predate it.
