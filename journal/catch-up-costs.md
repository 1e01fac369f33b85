# Catch-up and snapshots in proportion to what is missing

## Problem

In release 0.1.0, one faulty manager could commit more than 4,096 blocks with one certificate, which a returning manager ignored for good.
Its empty catch-up entries took a peer to 4.7 GiB, and 339 bytes of requests a second made each peer send 75 MB/s. Pipelining adds hundreds of
small blocks a second, each with a certificate of its own.

Figures are from the simulator, in virtual time, unless they name processes.

## Receiving

Entries used to be queued unverified, for each peer. They are now verified on arrival into one queue, which holds only missing final blocks.

The log stores one certificate for up to 32 blocks, so a block costs one signature verification instead of four. Requests run ahead of the
execution, and go to one peer once it has won a race. Together, 7,955 blocks take 1.14 s over a round trip of 60 ms, and 2.83 MB cross the
link for a log of 2.97 MB. The three changes were not measured separately.

No limit on the blocks under one certificate is right, but a faulty peer can put everything that a manager lacks under its newest certificate,
and each block then holds a state until the last has executed. The first attempt doubled a limit at each refusal. With 20,000 blocks, commits
did not resume within 10 s, because each refused transfer used up the honest peers' budgets. Now one refusal is enough, and the limit is lifted
when a second peer sends a heavy batch too, or after 2 s. Commits resume in 0.53 s after 4,150 blocks, and in 2.0 s after 20,000.

## Serving

Serving each height only once would stop an honest manager that loses its data twice. A leaky bucket for each peer holds twice the snapshot and
the log, and drains with the chain's growth and with time. A manager that sends 15.1 MB in 20 s without a fault sends this much under 1,000 requests a second:

| requests for | MB |
| --- | --- |
| old blocks, or snapshot chunks | 26.5 to 26.7 |
| start-up replies, or resends after a reconnection | 16.0 to 16.1 |

## Receipts

A larger limit on a receipt's proof would only move the problem, and would not help released clients. A manager now names a command with more
than 1,000 ancestors as executed, and the client gets the result through a verified read, which released clients already do. The outcome then has no receipt.

## Snapshots

Snapshots followed payload bytes, but an empty block can place a thousand tasks. The weight now estimates the work, from the benchmarks of the state
machine: 9 to 39 us for a task change, and about 18 us for a command. At 300,000 tasks, a snapshot has 38 MB, and took 0.44 s to write and 1.8 s to load.

All four manager processes were killed while they placed 30,000 services with 300,000 tasks. These are single runs on a shared machine with 32 cores:

| build | running tasks | load average | first commit | CPU seconds of a manager |
| --- | --- | --- | --- | --- |
| 0.1.0 | 262,844 | 104 | 25.6 s | 28 to 29 |
| pipelined, weight by bytes | 300,000 | 75 | 3.4 s | 4 to 5 |
| weight by work | 298,497 | 114 | 5.3 s | 3 |
| the same, with the slots checked in parallel | 300,000 | 96 | 3.3 s | 3 |

The replay of a single run depends on how long before the kill the last snapshot fell, so the second row is no bound. In the last run, 2.4 s were the load of the
snapshot and 0.7 s the replay. The load is sequential, and is what remains: a third inserts tasks, and a fifth indexes workers.

Managers can have no snapshot in common, because one skips a snapshot while it writes another, or loses a file. A manager that keeps asking while
nothing commits therefore makes each peer take a snapshot of its last block.
