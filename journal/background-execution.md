# Execution beside the event loop

## Problem

At ten times the fleet on separate machines, the event loop of an honest manager used 15.5 s of CPU time in a run of 25 s: 76% for execution, 9% for forwarding and the rest for messages. A block
took 3.7 ms at 126 blocks a second, and about 10 ms with service networks. An execution could not be interrupted, so each commit waited twice for the execution of a later block:

1. A vote is sent once its sync has ended. By then the loop has usually begun the next block.
2. The third vote arrives while the loop executes another one.

Both waits grow with the blocks, and so with garbage collections, which set the tail.

## Options

| option | removes | cost |
| --- | --- | --- |
| Wait for the sync before the next execution | the first wait | The executor idles for each sync. |
| Send the vote from the sync's goroutine | the first wait | A second place that releases signatures. |
| Hash a block during the next execution | at most 12% of the loop's time | The core must handle blocks without a checkpoint. |
| Execute in the background (**chosen**) | both waits | 60 lines in the core, and two changes of goroutine for each large block. |

Only the last was built. The core treats the result as a cache, and does nothing meanwhile but receive, release synced signatures and commit executed blocks. The leader policy gets the same start
and duration as before. Pings and the responses to probes still wait for the execution, because the tolerance for a late leader comes from late probes, and a hung
manager must become unavailable. Payloads below 2 KiB stay on the loop.

A second reader (a model) found that the first version entered the next view before it reported the execution, which charged the block to the wrong leader.

## Result

Ten times the fleet ran for 18 s beside a `slow` manager, on a quiet machine of 32 cores with 6 for each manager (seed 13631, `--agents 300 --concentrators 1`). All but 300 workers were **synthetic**.
The commits cffca735 and b0072f43 alternated. No run had a violation, and the first manager excluded only the slow one.

| | on the event loop | in the background |
| --- | --- | --- |
| Effect p50, ms | 82.3, 79.9, 80.4 | 79.5, 79.3, 79.0 |
| Effect p99, ms | 126.0, 119.0, 119.5 | 118.3, 121.3, 116.2 |
| The same on the 300 agents | 129.7, 127.1, 128.9 | 123.3, 118.7, 116.0 |
| Setup, s | 6.5, 4.8, 4.8 | 4.4, 4.4, 4.4 |
| The first manager's cores | 3.18, 2.94, 3.06 | 3.16, 3.11, 3.12 |

**The gain in effect p99 is within the noise.** I had expected 30 ms. That machine makes over 200 blocks a second, so both waits are short. Separate machines make 60 to 130, and have not been measured.

With service networks (seed 13641, 200 agents), blocks are larger and the gain is clear. These runs were unpinned on 20 cores, while peak load under `manager-1-large-blocks` ran for 42 s on the other 12 (seed 13642).
The host withheld 73 CPU seconds in the first run on the event loop. No run had a violation.

| | on the event loop | in the background |
| --- | --- | --- |
| Networks: effect p50, ms | 151.5, 116.2, 120.4 | 116.3, 106.3, 106.4 |
| Effect p99, ms | 272.7, 188.1, 192.5 | 180.1, 179.7, 169.7 |
| Blocks a second | 37, 58, 54 | 62, 81, 77 |
| The first manager's cores | 2.62, 2.72, 2.74 | 2.82, 2.85, 2.84 |
| Peak load: effect p99, ms | 112.9, 103.9, 103.7 | 104.2, 104.2, 104.5 |

## The endpoints of services

With networks, a fifth of the executing thread's time went into the services' tries and their entries in the directory, mostly waiting for memory. The thread now only lists those writes, and jobs apply them at the end of the
block. In one run of `quorate-lab execute --seed 13621 --workers 8000 --tasks 120000 --rate 4000 --duration 4s --services-per-network 5 --block-interval 16ms`, the thread's CPU time fell from 137 to 127 µs a
command, with the same digest. The machine was saturated, so the thread ran most of the jobs itself.

## What remains

Of the loop's time without networks, reconciliation takes 30%, status updates 18%, sealing 14%, commands 11% and forwarding 9%. Forwarding classifies the first pending command of up to 256 sessions in every millisecond.
