# The task history

## Problem

Nobody could tell why a task had moved. A service kept its 10 newest exits and the IDs of 32 stopped tasks, without a time or a cause, and a
drained worker showed nothing. Peak load ends about 1,000 tasks a second, so the question concerns one of several million ends an hour later.
The answer must not be one manager's word, a manager has under 50 MiB to spare, and execution is serial.

All figures are from a 32-core machine with a load average of 100 to 390 from other work. They are indications.

## Where the entries are

| option | result |
| --- | --- |
| A bounded ring in the replicated state | Not built. An entry has about 120 bytes, so 40 MiB hold under six minutes, and each snapshot would carry them. |
| A private file on each manager, derived from the blocks | Not built. A manager that installs a snapshot has a gap that it cannot fill verifiably, and after a few restarts no two managers agree. |
| Events in the archive of the event history | Chosen. The state certifies the segments, managers copy missing ones, and the export covers them. |

## The signer and the replacement

I first planned to join both when a query runs: the signer from the command's event, and the replacement by a forward search from the end.
That is one more segment read for each row. A task that was never replaced, such as a finished job, makes the forward search read every filter
up to the head, and with 100 rows the false positives select nearly every segment.

Instead a `Cause` carries its signer, and a slot without a task remembers its last task and that task's worker. A replacement that starts after
the end is a second event under the **old** worker's name. One backward search by service, slot or worker then passes the replacement before the
end. Replacements whose ends lie on a later page travel in the page token. Starts that replace nothing have no event.

The first attribution was wrong in one case: the stop of a moved task takes the cause of its replacement. If a second operator drained the first
replacement, the original task's end named that operator. The entry now takes the cause of its reason: the worker's drain, or the rollout.

The first `last_failure` fix hid the text while the service had its desired count. The old failure then returned at each scale-up. It now shows
only while a slot that failed has not had a ready task since.

## Cost

| measure | result |
| --- | --- |
| Encoding and chaining an event (`BenchmarkWriteTaskEvents`, six runs) | 0.69 to 0.84 µs; the SHA-256 chain is nearly half |
| Reasons, links and signers in the fleet (`BenchmarkScaleCommands`, 400 commands, 2,000 workers, three alternated runs) | 14.1, 14.8 and 16.4 µs a change before; 14.6, 15.6 and 17.4 after |
| The same for 20,000 workers | 25.1, 25.1 and 29.0 before; 25.1, 26.8 and 28.4 after |

Writing the events beside the assignments tree would hide the 0.8 µs in large blocks. It was not built.

## An hour's volume

The lab sent 1,440,000 commands in 20 minutes, with a manager that serves stale reads, and found no violation. After 19 minutes the archive had
4.5 million task events in 554 MB, and all its streams took 285 MiB on disk. These are new CLI processes under that load, nine times each:

| command | median | slowest |
| --- | ---: | ---: |
| `node inspect`, for comparison | 143 ms | 250 ms |
| `task history ID` of a task drained in the first minute | 233 ms | 700 ms |
| `service ps` of a quiet service; with `--history 0` | 247; 128 ms | 856; 194 ms |
| `node ps` | 258 ms | 488 ms |
| `task history --service --slot`, 93 entries over the whole archive | 1,186 ms | 2,035 ms |
| The gateway's metrics of 1,426 services | 285 ms | 454 ms |

## Searches raised the peak memory

At peak load the honest managers stayed at 366 to 373 MiB, and 30 `ps` commands raised their peaks to 461 to 475 MiB. I suspected the states
that paged reads pin, but these reads had one page, and with `--history 0` nothing rose. Each search allocated a buffer of 1 MiB, and again for each
larger segment. With pooled buffers the peaks were 398 to 419 MiB. A `sync.Pool` keeps a buffer for each processor, and these managers had 32.
With `GOMAXPROCS=4`, which a manager has on its four cores, one run peaked at 346 to 352 MiB before the queries and at 359 to 367 MiB after them.
