# A manager's CPU time, idle and at peak load

## Problem

A manager with 2,000 idle workers used 0.20 to 0.21 core, against a target of 0.2. At peak load without network delay it used
1.0 to 1.1 cores, against a target of 1.

## Method

`quorate-lab run --no-delay --idle 6s` on the peak trace for 10 s. Other jobs shared the 32-core AMD EPYC virtual machine
(load average 30 to 300), and one build's peak figure ranged from 0.8 to 1.1 cores between runs: a slow machine commits
fewer, larger blocks. So a change that is local to one manager ran on one of the four, beside an unchanged one, and the
positions rotated between runs.

## Where idle time goes

1,000 heartbeats a second cost over 200 us each. `quorate-lab run --profile` stops before the idle period, so these figures
are from `perf`. In one second a manager made 4,535 context switches, 3,687 `futex`, 2,513 `epoll_pwait`, 2,429 `read`,
1,502 `write` and 1,380 `nanosleep` calls.

| part | share |
| --- | ---: |
| the Go scheduler finding work, and threads going to sleep | 31% |
| the runtime's monitor thread (`sysmon`), and waking it | 23% |
| writing, with TLS and delivery on loopback | 17% |
| starting the writer goroutine | 6% |
| `read` in the kernel, those that return `EAGAIN` included | 2.5% |
| the scan for silent workers | 1.4% |
| read deadlines and keepalive timers | under 1% |

The cost is waking threads. The monitor thread sleeps while the process is idle, and the first system call after each
wake-up wakes it too.

## Changes, each by itself

Cores, as "changed / unchanged" in the same run. Where a run had two unchanged managers, the figure is their mean.

| change | idle, three runs | peak, three runs | kept |
| --- | --- | --- | --- |
| Socket reads and writes with `RawSyscall` | 0.180 / 0.228, 0.164 / 0.230, 0.205 / 0.256 | 1.03 / 1.05, 1.07 / 1.12, 1.04 / 1.08 | yes |
| Small replies written inside `Send` (a blocking prototype) | 0.192 / 0.228, 0.191 / 0.230, 0.214 / 0.256 | 1.04 / 1.05, 1.10 / 1.12, 1.06 / 1.08 | no |
| Both | 0.140 / 0.228, 0.133 / 0.230, 0.165 / 0.256 | 1.00 / 1.05, 1.08 / 1.12, 1.02 / 1.08 | no |
| No read deadline and no keepalive timer after a reply (an upper bound) | 0.235 / 0.244, 0.208 / 0.206, 0.223 / 0.210 | 0.94 / 0.92, 1.03 / 1.03, 0.91 / 0.91 | no |
| `GOGC=200` | 0.241 / 0.244, 0.211 / 0.206, 0.221 / 0.210 | 0.89 / 0.92, 1.00 / 1.03, 0.87 / 0.91 | no |
| Facts reported every 50 ms, not 20 ms (alternating runs, means of four managers) | | 0.94 / 1.02, 0.93 / 1.02, 1.02 / 1.08 | yes |

- **Raw system calls** save 20 to 29% when idle and 2 to 4% at peak load. The sockets are non-blocking, so the runtime
  has nothing to hand over during the call. Builds with `-race` keep the ordinary calls, from which the detector learns
  that a write precedes its read.
- **Writing inside `Send`** saves another 0.03 to 0.04 core. But `Send` must never block, and `crypto/tls` cannot resume a
  partial write and holds its write lock while it answers a key update. A safe version needs a second send queue below TLS.
  It is the next step if the idle cost must fall further. The [wire protocol](wire-protocol.md) benchmark, with both ends in
  one process, had shown no gain from it.
- **Wrong guesses:** that the timer updates for each message, the reads that return `EAGAIN` or the periodic scans mattered.
  Stack growth of the writer appeared in neither profile.
- **`GOGC=200`** saves 3 to 5% for 65 to 105 MiB more, on a base of 195 MiB. A manager already reaches 500 MiB at 15,000
  commands/s, so the default stays.
- **Fewer reports** mean fewer blocks: 266, 283 and 303 a second, against 311, 293 and 340. A task's status commits up to
  30 ms later. Effect p99 was 27, 38 and 18 ms, against 19, 22 and 16 ms. The interval is not on a command's path, and other
  runs with 20 ms ranged from 16 to 52 ms, so this is probably noise, but it was worse in all three pairs.

## CPU time for each command at peak load

From the profiles of the three runs with both kept changes, on all four managers. The profiles account for 0.82 of the
0.96 core that the kernel charged. One command brings 0.7 blocks, 3.6 orders, 2.5 heartbeats and 0.25 reads. Each roofline is
calculated from those counts and a unit cost.

| stage | us | roofline, us | basis of the roofline |
| --- | ---: | ---: | --- |
| socket writes, with TLS | 302 | | |
| socket reads, with TLS | 145 | | |
| the Go scheduler | 250 | | |
| *those three together* | *697* | *400* | about 10 messages each way, at the 40 us for both ends of the fan-out benchmark |
| consensus: decoding, queues, wake-ups, snapshots | 256 | none measured | |
| execution | 202 | 6 | hashing 11 Merkle nodes for each order; the table updates have no measured floor |
| log and signing mark | 171 | none measured | two syncs for each block |
| peers' signatures | 151 | 78 | 2.7 verifications of 29 us |
| garbage collection | 147 | 0 | |
| pool, receipts and reads | 127 | none measured | |
| task facts and reports | 113 | none measured | |
| building orders | 86 | about 1 | copying 7 KB |
| the command's signature | 55 | 29 | one verification |
| signing | 23 | 23 | 0.9 signatures, at their cost in this profile |
| other, and the lab's instruments | 30 | | |
| **total** | **2,060** | | |

No stage exceeds 15%. Consensus, the log and the managers' signatures, 600 us together, are paid for each block, and without
network delay a block holds 1.4 commands. On the reference network, at 25 blocks a second, the same load took 0.56 to 0.67 core before
either change. A minimum interval between blocks would cut that share, at the cost of ack latency. It was not tried.

## Result

Three runs of commit `9cb1e61`, as the range over the four managers:

| load average | blocks/s | idle, cores | peak, cores |
| ---: | ---: | --- | --- |
| 76 | 282 | 0.17 to 0.20 | 0.97 to 1.05 |
| 213 | 227 | 0.16 to 0.18 | 0.89 to 0.94 |
| 301 | 174 | 0.16 to 0.19 | 0.58 to 0.68 |

Eleven of the twelve idle figures meet the target, and the other is 0.201. The peak target is missed by up to 5% in the run with the most
blocks, and a quiet machine commits more.
