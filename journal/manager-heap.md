# The state machine and the manager's heap at ten times the fleet

## Problem

At 19,600 workers, 300,000 tasks and 4,000 commands/s, serial execution and garbage collections set the tail of the effect latency. A command took about 100 µs,
against a roofline of 27 µs for flat records with hashing. A collection took 0.5 s of CPU time, and about 1 s with networks or large services.

**The roofline is missed by a factor of three.** A collection now takes 0.5 to 0.7 of the time, or 0.3 with large services, and a command 0.7 to 0.96. No cluster was run for this entry,
so it has no figure for the effect latency, the restart or a manager's resident memory.

## Method

`quorate-lab execute --seed 8123 --workers 19600 --tasks 300000 --rate 4000 --duration 5s --snapshot`, with `GOMAXPROCS=4`. Release 0.4.0 at level 4 and this build at level 5 ran
at the same time, three times, on a 32-core machine with a load average of 50 to 150. So the figures are CPU times, and only those in the same position of their lists compare.

| mix | µs a command, 0.4.0 | now | live MiB | one collection, ms, 0.4.0 | now |
| --- | --- | --- | --- | --- | --- |
| Default | 94, 97, 80 | 80, 93, 73 | 239 to 183 | 544, 514, 458 | 284, 317, 283 |
| `--services-per-network 10` | 171, 176, 143 | 146, 126, 104 | 380 to 280 | 1,215, 981, 893 | 590, 549, 544 |
| `--fill 103 --crash 10 --bulk-pending 2000` | 119, 122, 131 | 104, 105, 104 | 253 to 195 | 467, 483, 471 | 341, 315, 326 |
| `--min-replicas 3000 --max-replicas 20000`† | 661, 571, 558 | 433, 383, 390 | 645 to 242 | 1,058, 881, 860 | 330, 249, 280 |
| `--workers 16 --tasks 30000 --rate 400 --fill 30`† | 726, 570, 624 | 566, 492, 502 | 100 to 61 | 192, 176, 183 | 54, 41, 46 |

† Level 5 makes fewer task changes in these runs, 0.73 and 0.54 as many, probably because of its smaller budgets for a block. For each change, large services cost 0.90 to 0.96 of
the time, and **dense workers 1.4 to 1.6 times**: each block still hashes whole assignments.

A command allocates 19 KB instead of 17.5, in 96 objects instead of 118.

## Each change

The figures are from single runs or profiles. At level 4, the digests of the full fleet and of a fleet with networks equal those of 0.4.0.

| change | gain by itself |
| --- | --- |
| The port of [shared buffers](shared-buffers.md), with no scan for holds on a worker without a vacant slot's predecessor | 101 to 91 µs and 140 to 117 objects, in a full fleet of 2,000 workers. Its parts were not measured again. |
| Superseded states stay for 500 ms instead of 2 s once 8,192 task changes have followed | Most of the fall in live memory with large services. The prototype measured 237 to 153 MiB for the default mix. |
| The set of workers with stopping tasks is copied once for each version | Level 5 copied it for each stop: 22.9 to 17.6 KB a command. |
| A status update reads its task's service only for an exit | That lookup was 4% of the executing thread, and 1.4% remain. |
| A slot's tasks are found by a fingerprint, and assignments are encoded without messages | Not measured separately. The scan was 7% and the encoder 15% of a manager with dense workers. |
| The directory's scopes are updated and hashed on other processors | With networks, 110 to 92 µs on four busy processors, for 9% more CPU time in all. That work was 46% of the executing thread. |
| A snapshot's endpoints are inserted by service, and its routes once for each group | Its load with networks fell from 2.5 to 1.5 s. |
| A snapshot is decoded on other processors | The default load takes 0.69 to 0.78 s at best, and up to 2.7 s on the overloaded machine. 0.4.0 took 1.2 s on another machine. |
| No lookup by name for each write of a task while any slot is unplaced | 8% of the executing thread with volumes. |
| Skipping current words when indexing free resources | None: 101 and 104 µs. It stays because it is shorter. |

A snapshot's write pauses after each 512 KiB instead of each 64 KiB, which removes about 0.6 s of pauses from 45 MiB. That is calculated.

## When to collect

[manager-collections](manager-collections.md) has replaced the sizes of the next paragraph.

Above 160 MiB of live data, a mark phase is long enough that blocks queue. The headroom then grows by eight times the excess, up to `GOGC=300`, while the heap stays within 1,200 MiB. So 240 MiB are
collected at 960 MiB instead of 480, a third as often. **That costs memory** from about five times the fleet on. The prototype measured 0.78 to 0.88 of the serial time with `GOGC=400`.

Two parts come from `caa1d95`. A small heap's growth over its last four collections counts against its headroom, so that a setup does not raise the peak. And other goroutines populate the heap up to 80% of
its goal, because in a virtual machine the first touch of a page also faults in the host.

The shorter retention can make a read fail under that load if its second round reaches a manager more than 500 ms after the height was superseded. The client then repeats it a bounded number of times.

## What new code must respect

- `WriteTask` and `WriteSlot` store copies. The address of a task or of a steady slot identifies nothing. One rule of level 4 asked by address whether a slot had been rewritten, and now asks the write log.
- Versions share a worker's status, so only `SetWorkerStatus` and `MarkEvicted` write it.

## Not taken, and what remains

- `caa1d95` hashed the write log during the block, for 2 µs. That requires every logged record to be final at once, and no fork to be discarded after it. The log is now encoded in chunks at the end.
- **Volumes cost 21 to 32% more than containers alone**, against a goal of 10%: 63 and 68 µs against 53 and 52, with `--writers 1 --volumes 20`. They add 79 MiB. The catalog's B-trees
  and the scan of unplaced slots are what the profile shows. Both mixes make only 2.1 task changes a command in 6 s.
- A task has grown to 136 bytes, 48 of them for fields that few tasks use. Its buffers are 77 MiB, and the largest source of garbage. One pointer to those fields would save over a quarter.
- With networks, the directory's nodes are 95 MiB. A branch has the size of a leaf, 112 bytes.
- In a full fleet, the filter by resources is a quarter of the time. In the default mix, no function has more than about 3% by itself.
