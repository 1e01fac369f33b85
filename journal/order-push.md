# Orders: pushed by all four managers, or by the nearest

## Problem

Every manager pushes every changed assignment, so a worker discards three of four copies. At peak load each manager sends
about 1,400 orders a second, of 1.9 KB each. Building orders is 4% of its CPU profile and all socket writes are 15%.

## Options

**All four push.** The worker acts on the first copy that verifies.

**The nearest pushes** (commit `097c05f`, branch `experiment/nearest-push`):

- With each heartbeat, the worker asks the manager with the lowest round trip for orders, and the others for hints. A hint
  is the assignment's change counter.
- If the order is missing 10 ms after a hint, the worker fetches it from the hint's sender, which then pushes until the next
  heartbeat. A false hint costs only its sender.
- A manager that has not delivered an order one heartbeat interval later is demoted for 30 s.

## Measurements

The peak trace for 10 s on the reference network, seeds 21 to 23, the two designs alternately. The liar is
`byzantine:manager:2:slow@2s`, which also withholds orders, hints and heartbeat replies. "All four" is the same commit with
workers that never ask for hints. Other jobs shared the 32-core machine (load average 50 to 170), so the latencies are noisy.
CPU and bytes are means over the honest managers. Bytes are those of orders and hints, without TLS and TCP. No run had a
violation.

| case | design | seed | effect p50 / p99 / max, ms | cores | orders/s | hints/s | KB/s |
| --- | --- | ---: | --- | ---: | ---: | ---: | ---: |
| no fault | all four | 21 | 88 / 138 / 174 | 0.56 | 1,203 | | 2,296 |
| | | 22 | 80 / 121 / 145 | 0.67 | 1,269 | | 2,437 |
| | | 23 | 88 / 132 / 164 | 0.67 | 1,447 | | 2,768 |
| | nearest | 21 | 81 / 124 / 158 | 0.62 | 224 | 661 | 433 |
| | | 22 | 80 / 120 / 155 | 0.65 | 497 | 1,132 | 915 |
| | | 23 | 82 / 121 / 159 | 0.67 | 281 | 837 | 541 |
| liar | all four | 21 | 102 / 203 / 247 | 0.60 | 952 | | 1,831 |
| | | 22 | 105 / 186 / 239 | 0.63 | 1,549 | | 2,899 |
| | | 23 | 104 / 185 / 240 | 0.65 | 1,459 | | 2,786 |
| | nearest | 21 | 104 / 192 / 249 | 0.65 | 522 | 763 | 1,014 |
| | | 22 | 102 / 194 / 260 | 0.65 | 588 | 1,048 | 1,136 |
| | | 23 | 102 / 194 / 255 | 0.64 | 456 | 710 | 904 |

The number of changed assignments differs between runs of one trace, so compare bytes for each message.

- **Bytes:** the mean message falls from 1.9 KB to 0.5 KB, or to 0.7 to 0.8 KB with the liar.
- **CPU:** no gain. **Wrong guess:** that three quarters of the cost of pushing would go. A hint still needs a writer
  goroutine, a TLS record and a system call, and those are the cost.
- **Latency without a fault:** the nearest was ahead by 14, 1 and 12 ms at p99. The two slow runs of "all four" also
  committed fewer blocks (22 and 23 a second, against 25 in the other four runs). The shared machine may explain that, but
  these runs do not show it.
- **Latency with the liar:** the nearest was 11 ms ahead once, and 8 and 9 ms behind twice, at p99. Its maximum was higher
  in all three.

## Decision

All four managers push. The nearest design saves about 2 MB/s for each manager and no CPU, and adds a timer, two stream modes
and a demotion policy to the worker.

It also gives a liar a new way to add latency. An order that the nearest manager withholds arrives 10 ms plus one round trip
after the first hint: 30 to 45 ms later than a pushed copy on the reference network (calculated). The lab's liar withholds
everything and is soon demoted, which is the design's best case. A liar that delivered each order a second late would never be
demoted. It would impose that delay on the first order after every heartbeat, for each worker of its region.
When all four push, no policy exists for a liar to evade.

Reconsider this if traffic between regions is expensive: at peak load, the four managers together would send about 8 MB/s less.

Orders have since become [deltas of about 0.8 KB](order-pacing.md), which more than halves that saving. A manager also omits an order that the
worker already runs, so on saturated links the four share the work without any policy at the worker.
