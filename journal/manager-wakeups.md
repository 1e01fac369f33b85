# Fewer blocks and wake-ups in a manager

## Problem

At peak load on the reference network a manager used about 1.3 cores, against a target of 0.8. Idle, it used 0.18 to 0.25, against 0.15.
An [earlier entry](manager-cpu.md) has the first steps.

## Where the time went

`quorate-lab run --profile` for 45 s on a loaded machine, all four managers at 1.09 cores. In one second a manager handles 270 blocks,
400 commands, 220 reports, 1,000 heartbeats, 1,070 pushed assignments and 140 reads.

| part | share | count in one second | cost of each, us |
| --- | ---: | --- | ---: |
| socket writes, with TLS and delivery on loopback | 15% | about 4,000 | 40 |
| execution | 12% | 400 commands and 220 reports | 210 |
| the scheduler finding work | 9% | | |
| signature verification | 9% | 1,040 for blocks, 390 for commands, 165 for reports | 59 |
| socket reads, with decoding | 8% | about 4,000 | 20 |
| garbage collection | 5% | | |
| snapshots | 5% | | |
| the signing journal | 4% | 270 syncs | 155 |
| the runtime's monitor thread (from `perf`; Go's profile hardly sees it) | 4% | | |
| building assignment updates | 4% | 1,070 | 36 |
| collecting and signing reports | 2% | 55 | 470 |
| forwarding to the leader | 2% | | |

Writes, reads, signatures and syncs follow from the protocol's counts. They need 0.39 core at these unit costs, and 0.52 with execution.
A manager at 0.8 core therefore needs nearly all of the rest halved, or fewer blocks and reports.

## Each change by itself

On a quiet 32-core AMD EPYC virtual machine, in runs of 9 s. A change that is local to one manager ran on one of the four beside an
unchanged one, in six runs with three rotations of the positions.

| change | peak, cores | idle, cores | kept |
| --- | --- | --- | --- |
| Reports wait for the next block of commands | 1.19, 1.14, 1.12 against 1.26, 1.22, 1.19 | | yes |
| The same without network delay | 1.18, 1.12 against 1.33, 1.33 | | |
| `Send` writes a worker's messages of up to 256 bytes itself | 0.03 less | median 0.18 against 0.22 | yes |
| The same up to 16 KiB, which includes assignment updates | 0.02 less | median 0.18 against 0.22 | no |
| That, and the same on the streams between managers, without network delay | 1.12, 1.09 against 1.18, 1.12 | | no |
| A new timer for each wait of the event loop | 0.01 less, from profiles | | yes |
| That, and raw system calls in the lab's delay queues | 0.10 less | median 0.20 against 0.22 | yes |

- **Reports wait** until 6 ms after the leader's last block with commands. At 400 commands/s, nine in ten find another such block by then.
  Blocks fall from 300 to 271 a second, and from 577 to 398 without network delay. Effect p99 was 67.1, 67.1 and 66.9 ms, against 68.0, 67.6
  and 66.6. The wait starts at a block, and not at the report's arrival, so a rollout in a quiet cluster never waits. Followers add the 6 ms to the
  deadline of their own reports, and nothing to that of a command. Leaders wait only at level 3, where no follower has the former deadline.
- **Direct writes** need the second queue below TLS that the earlier entry describes. Larger messages gained nothing more, and would serialize the
  pushes of a block. The gain between managers could not be told from that on the workers' streams.
- **The timer.** `Reset` of a running timer makes the runtime scan the processor's whole heap of timers, and each stream has two. That scan was
  0.8 to 1.3% of each profile, and has no sample now. I had guessed that the streams' own resets caused it.
- **The lab's share.** Each write and timer of the delay queues was an ordinary system call, and woke the monitor thread. So about **0.09 core of the
  gain is the lab's**, and no real manager has it. The lab's code still takes about 2% of a profile, besides the writes that it makes for the
  manager. Its wake-ups are part of the scheduler's share, and were not measured apart.

## Result

Alternating runs of 7 s with a new seed. Cores are those of the busiest manager.

| | before | after |
| --- | --- | --- |
| peak, cores | 1.31, 1.34, 1.29 | 1.16, 1.16, 1.08 |
| idle, cores | 0.26, 0.22, 0.24 | 0.18, 0.18, 0.18 |
| peak memory, MiB | 279, 276, 284 | 271, 278, 279 |
| effect p99, ms | 70.8, 70.0, 72.9 | 72.7, 73.2, 71.2 |
| without network delay: cores | 1.48, 1.36, 1.38 | 1.21, 1.23, 1.12 |
| without network delay: effect p99, ms | 7.7, 6.9, 6.3 | 7.5, 7.1, 5.6 |

**Both CPU targets are still missed,** and the effect without network delay is no faster.

## Not tried

- **Fewer blocks.** A block less saves about 1 ms without network delay, so halving the blocks should save at least 0.13 core. The
  [earlier run](certified-round-trips.md) that found no gain from a longer interval was within its noise. It costs latency, also under a faulty leader.
- **Not verifying the fourth vote** would save at most 1.5%. That vote raises the record of its signer's newest signature, and can show a false outcome.
- **Rarer snapshots** would save up to 5%. But managers vouch only for snapshots at the same heights, and a restart would replay more.
