# Starting a fleet

## Problem

100,000 agents that started at once kept their managers' links full ([HALT-80](bugs/halt-80-dial-storm.md)). Giving them the concentrators' addresses is not enough: the concentrators need
20 s for the handshakes, and [a worker's search for a path](worker-paths.md) dialed the manager after 2 s and a forwarder after 4 s.

## Decision

A worker cannot tell whether it is alone, so its first attempt on each path stays prompt, and only the repetitions back off. The exception is an agent's start, at which the whole fleet may be dialing. There, a concentrator
that has accepted the TCP connection and is then slow postpones the fallbacks. A firewall or a stale address does not look like that. [The manual](../docs/internals/concentrators.md#how-a-worker-connects) has the rules.

| Rejected, and not built | Reason |
| --- | --- |
| Scale the backoff by the fleet's size | The workers that joined first would have stored a small number. |
| Back off for 40 s after any timeout | It delays every agent that starts during a partition or beside a frozen manager. |
| Put the addresses in a further part of the token | Agents of 0.5.0 would refuse it. They ignore an unknown field in the trust chain. |

## The model

`fleet_test.go` in package `link` runs the real dialers in virtual time. A link delivers 40,000 packets a second, and above that loses its responses too. A concentrator computes 600 handshakes a second, so eight need 21 s.
The counts are for one manager and 100,000 workers. They are single runs, scaled up from 1,000 workers before and 2,000 after.

| scenario | all connected, s | dials of the manager | packets to it | its link is full, s | dials of its concentrators; handshakes |
| --- | --- | --- | --- | --- | --- |
| First start, before | 123 | 451,000 | 4.3 million | 31 | 100,000; 100,000 |
| After | 29 | 0 | 0 | 0 | 298,000; 112,000 |
| Restart with tasks, before | not in 300 | 3.8 million | 33 million | 300 | 39,000; 39,000 |
| After | 25 | 0 | 0 | 0 | 417,000; 112,000 |
| After [TASK-240](bugs/task-240-restart-beside-frozen-concentrators.md) | 25 | 10,000 | 64,000 | 1 | 403,000; 111,000 |
| End of a partition of 35 s, before | 33 | 191,000 | 1.5 million | 14 | 434,000; 129,000 |
| After | 26 | 73,000 | 385,000 | 3 | 174,000; 108,000 |
| Restart of the site after 60 s, before | 28 | 145,000 | 880,000 | 9 | 302,000; 124,000 |
| After | 26 | 62,000 | 329,000 | 1 | 206,000; 103,000 |
| Loss of two concentrators, before | 10 | 19,000 | 130,000 | 1 | 60,000; 25,000 |
| After | 10 | 19,000 | 122,000 | 1 | 58,000; 25,000 |
| First start without addresses, after | 127 | 547,000 | 4.6 million | 31 | 100,000; 100,000 |

At full size (`-model-workers 100000`, which takes 8 GiB), the first start took 29 s, with 208,000 dials of the concentrators, 110,000 handshakes and no dial of the manager.

The stored addresses are the whole gain at a start: without them, the backoff after timeouts changes nothing in this model. With links of 15,000 packets a second, the first start took 41 s.

## The real programs

`scripts/check-simultaneous-start` had all 2,000 agents connected after 5 s in two runs, without a packet to the manager that it samples. With 0.5.0 it usually fails after 180 s.

On separate machines, 100,000 agents were all up after 29 s (commit 02b94a46, one run). **The model was wrong about the fallbacks:** about 10,000 workers, which is the limit, were accepted by each manager itself, and stayed for over 90 s.
The cause was not found. The model lacks the agents' own links and processors, and the concentrators' limit on open files. A worker at the manager now probes a concentrator after 2 to 4 s instead of 1 to 2 minutes, and
keeps the probe's connection, so the move costs one handshake instead of two.
