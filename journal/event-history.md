# An event history that a thief cannot flush

## Problem

The state held the newest 8,192 events of each of three classes. A scaler with a prefix scaled a service to zero, and erased that event
and every other key's scale events with 8,300 calls in 30 s. Peak load does the same in 24 s without a thief. The aim: after an hour at
peak load, 1.44 million commands, one command says who scaled a given service to zero at the start and from what. One faulty manager must
not be able to forge or omit the answer, and a manager must stay under 400 MiB, of which it used 353.

All figures are from a shared 32-core machine with a load average of 100 to 300. Sizes are exact, and times are indications.

## Where the events live

The first and the last row were measured with the hour of `generateHour` in `internal/manager/archive`.

| option | live heap | snapshot | answers the question |
| --- | --- | --- | --- |
| The whole hour in the state, as rows | 652 MiB | 176 MiB, read in 2.3 s | yes |
| The same as encoded bytes (computed) | 179 MiB, or about 96 compressed | the same | yes |
| A bounded ring for each key and service (not built) | small | small | no |
| **Hash-chained segments on disk, their heads and records in the state** | 0.7 MiB | 0.5 MiB, nearly all of it the unsealed tail | yes |

Task events add three times the bytes of the commands, so no form of the hour fits the 47 MiB that were left.

The ring fails on the workload itself. The busiest service gets about 52 scale commands a second, 187,000 in the hour, so any ring that
fits has lost the first one. Keeping "interesting" events, such as scales to zero, answers this question and no other, and a thief can
make any kind of event 8,300 times.

The archive takes 96 MiB of disk for the hour's 179 MiB of commands. In the lab at peak load, the streams grew by about 180 (`commands`),
430 (`tasks`) and 115 (`scale_downs`) MiB an hour before compression. A full archive has about 10,000 records of 71 bytes in the state.

## Who searches

| option | cost of the question | why |
| --- | --- | --- |
| The client downloads segments and checks their hashes | 96 MiB | It needs only one honest manager, but it shows a key with a prefix everyone's events. |
| A Merkle index by service in the state | a tree write for each event | It proves completeness, but for one filter, and on the hot path. Not built. |
| **Each manager searches its archive, and two digests must agree** | one ordinary read | The gateway, watches and the dashboard needed no new protocol. |

The last is safe because the state lists every segment. A manager that rejoined from a snapshot therefore knows what it lacks, and gives
an error where a plain log would give an empty answer that agrees with a liar's. Page boundaries must be equal on all managers, so the
Bloom filter is defined in the state machine, and a page ends after 128 decoded segments, never after a time.

| search in the hour, one manager (`BenchmarkSelectInAnHour`) | time |
| --- | ---: |
| the newest 100 | 0.09 ms |
| an absent service: filters only | 4 ms |
| one event of a rare signer | 17 ms |
| the newest 100 of a rare service | 176 ms |
| both values in every segment, so all 179 are decoded | 478 ms |

On real processes with 1.17 million commands, the CLI took 0.1 s for the question, 0.5 s for a rare service, and 3.3 s to print 169,000
events of the busiest one. Exporting the commands took 14 s (445 MB), resuming 0.3 s, and verifying 15 s on four cores. Generic JSON decoding
is the likely cost of the last, which has not been profiled.

## Why a key has a budget

A bounded disk and an unbounded writer leave two choices: drop events, or refuse the writer.

- A chain for each key, evicting the largest, protects other keys but lets the thief evict its own first event. It also needs up to
  5,120 unsealed tails, and a merge of all of them for each query.
- Merging repeats does nothing against a thief who alternates between 1 and 2 replicas. Repeats are kept, but have no `changes`, so
  `--change` passes over them.
- A guaranteed minimum age would refuse everyone once honest load fills the disk: after about 3 hours at ten times peak load.
- **A token bucket for each key and stream** refuses only the flooding key, and only until it refills. Honest overload shortens retention
  instead of causing an outage.

The bucket is for each stream, so that an administrator whose key floods `commands` can still remove a key. Rejections cannot be refused,
so beyond their budget they are dropped, with one event a minute.

The guarantee is a time, not an absolute: 26 hours for one key alone, and 14 beside peak load. The streams of the cluster's own events
have no budget. Charging task events to the key that caused them was considered and not built: honest peak load writes 150 KiB/s of them, so a
budget that admits it protects for only a few hours.

## Offline verification

The state hash chains each block's writes, so no checkpoint could prove a value. Having managers sign exports would have added a signing
domain and a collection round. Instead the hash at level 2 is SHA-256 of the old hash, the time and the six heads. That is one more hash of
about 400 bytes for each block, and any commit certificate then proves an export.

A gap record carries the chain hash after the missing events, which anyone with the file can compute. So a thief can replace a round's first
events by a gap, and `verify` therefore fails on gaps by default. Events directly before a gap could be invented freely, so the format
forbids them. The header's list of streams is not signed either, so `verify` expects all streams unless told otherwise.

## Cost

The commits before and after the store, without task events, run side by side or alternately:

| | before | after |
| --- | --- | --- |
| CPU for 480,000 scale commands in blocks of 32, with building them, four runs | 10.6 to 11.1 s | 9.2 to 9.6 s |
| Allocations for each command | 47 | 57 |
| Largest manager at peak load, two runs of 60 s | 365, 361 MiB | 342, 347 MiB |
| The same with task events and the other changes of that day | | 355, 357 MiB |

Execution became cheaper because an append replaced a tree insertion, a deletion and their hashing. The effect p99 of those runs varied from 123
to 432 ms with the machine's load, and says nothing.

## Wrong guesses

- **The first sizes, 14 GiB in all,** could have filled the 10 GiB disks that the deployment guide asks for, on all four managers at once.
- **One stream for all task events** let a scaler flush the record of drains and crashes by scaling up and down. Scale-downs now have their own.
- **Paging was assumed to be free.** A read with a second page pins its whole state for 10 s, and an export makes about three such reads a
  second. Repeated exports at peak load took the managers from 360 MiB to between 422 and 452. Event reads now pin a state without the fleet
  and the sessions, which gave 412 to 422 MiB in one shorter run. So the pins were not the whole cause. The rest is probably garbage from
  decoding events only to encode them again, which serving the stored bytes would avoid. That is not built.
- **The audit assumed that event numbers have no gaps.** They are global, so a query for some streams skips numbers. `sequence` is gapless.
- A backup used to hold the last 8,192 events of each class, and now holds between none and 1 MiB of each stream. Restoring an archive is not built.

## The hour

`scripts/check-history` ran at `7766b12` on a machine that compilers kept busy, with manager 2 serving stale reads and manager 1 wiped after 20 minutes. After the hour, one
command named the signer of the scale to zero and its 17 replicas in 149 ms, among 189,193 scale commands of that service. Another named the drain that had moved a task in 160 ms.

| minutes | 10 | 20 | 30 | 40 | 50 | 60 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| largest honest manager, MiB | 374 | 378 | 402 | 407 | 415 | 412 |
| manager 0, MiB | 373 | 378 | 378 | 380 | 385 | 380 |

The largest is the wiped manager from minute 30 on, and it exceeds the target of 400 MiB. **The checker's verdict on this run is void:** a build cache filled the disk after 53 minutes, so the
lab's histories end there, and it reported the last commands as missing from them. One manager stopped voting on the full disk and recovered by itself.

## A share for each key

The budget protected the history for only 14 to 26 hours, and a lower one refuses honest keys: 15 commands a second for a key with a prefix was tried and reverted.

| Option | Verdict |
| --- | --- |
| A lower budget once a key has written half of the stream | An honest key at 400 commands/s is refused after 17 hours (calculated). |
| Count, rather than record, the events beyond a share | An applied command would have no event. |
| Expire the heaviest key's events first | A segment holds all keys' events, and the chain covers them. |
| **A seventh stream for the events beyond a share** | Chosen. No key is refused sooner, and one needs 85 days to displace another's event. |

The stream is absent from hashes and checkpoints until it has an event, so release 0.2.0 exports until then. An export's header never names it: `access` and
`commands` imply it, so an existing file follows a key into it, and a file without its events fails verification. It takes its size from `commands`, so the disk needs no more.

A busy key can still displace its own events, and those of other busy keys. The streams of tasks have no shares. A crash has no signer, and a share for each service
would be multiplied by new names.
