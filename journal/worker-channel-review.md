# A review of the workers' channel, trunks, the client channel and recoveries

## Problem

The earlier reviews concentrated on consensus and the leader policy. This one read what they had skipped, at `95850c7`, before their findings. It followed
each field that a worker or a limited client controls to where an honest manager signs, stores or pays for it. It found three faults.

All runs had four real managers in one process, on a shared and overloaded machine. Delays are therefore in virtual time, without network latency.
Nothing ran on separate processes or at peak load.

## Reproduced and fixed

| fault | control | before | after | test |
| --- | --- | --- | --- | --- |
| One message of a worker halts the cluster | receipts in 2 to 5 ms | no commit in 70 s, 40 of them after the worker had left | the message's content commits | `TestObservationsWithUnknownFieldsCommit` |
| A scaler's large specs delay other operators' tasks | at most 15 ms | 17, 17 and 18 of 40 commands above 250 ms; at most 2.7 s | none; at most 30 ms | `TestSmallSpecDoesNotWaitForTheLargeSpecsOfOtherServices` |
| A dialer's `EpochEnd` is charged to nobody | 3 ms of CPU time for a connection, both ends | 50 and 56 ms | 3.7 ms | `TestLargeEpochEndOfADialerIsNotDecoded` |

**The halt.** The witness kept the agent's `WorkerTunnel` with its unknown fields, and level 3 puts it into a report. Peers refuse a report with an unknown
field. A manager never verified its own, and the cache of verified reports then made its own block valid for it alone. A worker of a later release would have
done this by accident. The floods missed it because their generator writes only fields of the schema. The witness now copies the tunnel, and every own report
passes the peers' checks. Dropping an invalid report instead would stop cluster time, so only its conditions and status updates are left out.

**Large specs.** A worker forgets a spec that no task uses, so a small command can make a manager send 12 MiB again. The manager then paused all pushes to that
worker until its share had paid for the message. The run had one worker, and a scaler who moved 100 services of 120 kB between 0 and 1 replicas every 100 ms. The
delay is from another operator's deploy until its task is reported as running. The pause is one message divided by the rate, so the message is now bounded, and
the remaining specs follow in a field of their own. With a new spec in each of 30 deploys, the longest delay fell from 2.6 s to 30 ms for 500 bytes, from 2.7 s to
110 ms for 70 kB, and from 595 to 125 ms for 4 kB behind 1,000 specs of 3 kB. Each of those ran once. Rejected on paper:

- Repeating the assignment update with more specs: a worker charges an update without a change 32 times, and would stop reading the stream.
- Only the smallest specs first: a key that keeps scaling could starve a larger one for good.

**`EpochEnd`.** Package `link` decodes it below the handler that charges a key. One of 393 kB holds 131,000 messages. A dialer's is now at most 256 bytes.

## Argued, and not fixed

- If the scaler's tasks stay assigned, a spec above 64 KiB or one behind megabytes of smaller ones still waits at the worker's 4 MiB/s: up to 4.5 s by
  calculation, against 3 s before. Operators have no shares of the pacer's window either, so a large spec on a whole fleet delays other pushes. The bytes would have to be charged to the key that scales.
- A log reader keeps its relay until a request takes 3 s. A faulty manager that stays below that limits it to about 90 kB/s for each worker.
- A faulty manager that is first with every update can skip some, so that the honest managers' copies count as unexpected. That needs over 25 changes a second
  of one small assignment, or a few of one with thousands of tasks.
- A worker's 32,768 deferred status updates are examined again at each change of its assignment, under the witness's mutex, and are charged only once.

## Ruled out by a run

- **One worker key against the others,** with and without concentrators. It requested a secret of 500 KiB and a read 20 times a second from each manager, and
  never read, or never echoed a probe, or also sent 1 MiB a second. The other workers' tasks took at most 15 ms, as in the control.
- **Recoveries:** `-run Recoveries -all-behaviors` passed for 21 of 23 behaviors. `serialize-fetch` and `block-base-fetch` fall silent after their attack, so
  the cluster rightly refuses the test's replacement of an honest manager. The test fails there, and does not reach the restore.

## Ruled out by reading

- **A faulty manager against a worker:** false shares, withheld specs, directory references, clocks, duplicate refusals and referrals.
- **Trunks:** a stalled, removed or unknown key holds no chunk in flight, and its writes cannot block the trunk's goroutine.
- **Reads, watches and receipts of one key:** pins, pages, relay slots and unsent bytes are charged to the key.
- **Catch-up:** no batch can span a reconfiguration, because an epoch's first block has no block as its parent.
