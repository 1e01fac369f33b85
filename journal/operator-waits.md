# What an operator waits for: new clients, watches, rollouts and replacements

## Problem

On the reference network at peak load, release 741d9ee took 285 ms for `service scale --detach` from the west, 486 ms for
`service scale` and 524 ms for `service ls`, although a command took effect in 124 ms (p99). The CLI polled, and each poll was a
full read. A replacement of a manager raised effect p99 to 1.0 s over 30 s. On the pipelined core, read p99 was 115 ms: a result
that changed needed a second round after the third manager's read wait.

`scripts/measure cli` and `scripts/measure replacement` measure these waits. With `--parts`, they run the binaries of 741d9ee.

## Reads, watches and new clients

- **Reads by voted height.** A manager states the height of its last vote at once. The client reads the highest of three from its
  two nearest managers, so the read wait overlaps the travel time. One of any three is an honest signer of each acknowledged
  command, as before. Every read now takes two rounds, so the median rose while the tail fell. The floor in the west is the third
  round trip plus the second: 50 + 35 ms.
- **A verified watch** replaces polling. A change counts when two managers report it. If they name different heights, the next wait
  needs the result at the higher one, which costs a round trip. `Watch` delivers their equal result before that, because it
  holds at the honest one's height.
- **Two greetings, removed again.** TCP, TLS and the greeting take three round trips: 105 ms to the second manager from the west, and 150 ms
  to the third. In 01cd605, a new client sent once two agreed and a third had finished its handshake. But the third may then say that it is
  not ready, and the command ended as unknown where the manual promises refused: `TestCommandWithoutQuorumIsRefusedWithReasonsAndNeverSent`
  failed 6 of 20 runs. The promise is worth more than 45 ms. The figures of the command line below were taken with the shortcut.
- **Reports every 15 ms** instead of 50. Each step of a rollout waits for one.
- **The drain wait** made up to two more reads after each change, to explain a delay. It now does so only when a drain does not advance.
  The CLI watches 128 workers at once, and started the later watches at the command's height, which the managers may have discarded.
  They now start from a fresh read. A drain of 200 of 20,000 stub workers took 2,766 ms before that change and 779 ms after it, but the
  machine's load also halved. 741d9ee had 609 ms on twice the cores, so this case shows no gain.
- **Large watches stay slow.** A manager evaluates the query on two states to detect a change, and the client then reads it again.
  For 30,000 tasks that is about 0.45 s.
- **Start-up.** We suspected Docker's packages, but their initializers take about 1 ms. Parsing our pinned schema seven times took 5 ms
  on a loaded machine, and now happens once for each level. The largest part is the JSON Schema library under compose-go, which compiles
  its metaschemas in `init`, as it did in 741d9ee. Avoiding it needs a fork or a second binary.

These changes were measured together. Only the round trips above separate their gains.

## The remaining round trips

After those changes, a quiet machine at peak load had 253 ms for `service scale --detach`, 338 for `service scale` and 237 for `service ls`.
A rolling update of 100 replicas took 7.8 s (741d9ee: 11.5), and a drain of 200 workers 1.06 s (1.3). From the west, the managers are 0, 35,
50 and 60 ms away. With the leader in the east, the round trips explain this much:

| part | ms | why |
| --- | --- | --- |
| start-up | 28 | measured |
| three ready managers | 150 | TCP, TLS and the greeting, to the east |
| command to receipt | 58 | 25 to the leader, 15 to the south, and its vote 17.5 to the west |
| execution, syncs, signatures and the exit | 17 | the rest of 253 |
| `service scale` adds | 85 | a status, a report and a block, and 17.5 from the second manager |
| one step of a rollout | 45 to 58 | the same without the client, by the worker's region; measured 75 |

The figures below are from a machine with a load average of 100 to 300, so each pair is only an indication. CLI figures are medians.

### Readiness in the handshake

The greeting already leaves with the client's last TLS flight. Go's server cannot send data before it has that flight, and TCP Fast Open
needs a sysctl on the managers. But the server chooses the application protocol, and its handshake signature covers that choice and the
client's random value. A client therefore also offers `quorate/2/Client+ready`, which a manager selects only while it is ready.

This differs from the reverted shortcut, which assumed that the third manager would be ready. Now it has said so, with its key of the
client's epoch. The other two must agree on the credits, and on the clock within 250 ms, and otherwise the client waits for the third greeting.
`GetTime` and `WaitUntilReady` always wait for it. The two forward the command to the managers that the client has not reached.
What is weaker: the third has not yet seen the client's key, so only two managers, one of them honest, have accepted it. And anyone who can
connect learns whether a manager is ready.

The floor falls from 150 to 105 ms, which is the second manager's greeting. At 1,000 workers `--detach` went from 317 to 255 ms and `service scale`
from 426 to 368, in consecutive runs whose start-up was 65 and 59 ms. Reads do not gain, because they need the third manager's height.

### A window of reports

A manager signed its next report only after a block had held the last one, which takes a round trip to the leader: 20 to 50 ms. With
steady load, the second witness of a task's start waited half of that. A report may instead supersede unproposed ones, and repeat their facts.
These are the steps of the rollout at peak load, from the managers' commit times, with one column for each run:

| unproposed reports; interval | step p25 / p50, ms | a manager sends, MB/s |
| --- | --- | --- |
| 1; 15 ms (before) | 74 / 88, 72 / 80 | 2.50, 2.46 |
| 1; 10 ms | 71 / 80 | 2.54 |
| 2; 10 ms | 64 / 75, 75 / 85 | 2.64, 2.57 |
| 4; 10 ms | 60 / 71, 67 / 78 | 2.95, 3.06 |

The interval alone gains little. A report is superseded only while it has at most 256 facts (512 in those runs), so that a large fleet or
a burst does not pay for repetitions. We first chose 3 reports, which cover the round trips of the leader's two nearest peers. Four
consecutive runs at a load average of 46 to 106 showed no clear gain over 2, which sends less, so it is 2:

| unproposed reports | mean step, ms | rollout, s | drain, ms | a manager sends, MB/s |
| --- | --- | --- | --- | --- |
| 1; 15 ms | 73 | 7.78 | 932 | 2.68 |
| 2 | 67, 72 | 7.16, 7.64 | 770, 935 | 2.98, 2.79 |
| 3 | 68 | 7.31 | 884 | 3.04 |

The target of 6.8 s needs steps of 65 ms, so these runs miss it. The floor is about 5.3 s, and the rest is the wait for a report
and for a block, execution and syncs.

The bound also keeps the oldest unproposed
report in the inbox, by whose age a manager notices a leader that omits it. Peers of 741d9ee drop more than 100 reports a second, which sets the interval.

Not built: several reports of one manager in a block. It would need no repetition, but changes the validity of blocks. Nor does the witness
remember the first report of a fact, so a fact that is superseded each time is repeated until it commits, not only until it is proposed.

### One watch for a drain

The CLI had one watch for each worker, 128 at a time. A manager pauses each watch for 0.5 ms times their number, so 64 ms. Every change cost
a second round trip for the result, and every worker that had not advanced cost further reads. The other 72 started afterwards.
Now one query names all workers, and the cause of a delay is read only after a second without progress. At 1,000 workers the drain went
from 2,153 to 1,492 ms in consecutive runs, and took 1,013 to 1,547 ms in two later ones. Feature level 1 keeps the old way.

We suspected the work limits of a block. They are not the bottleneck: 2,558 of about 3,000 replacements started within 40 ms of the command.
The rest wait for their services' disruption budgets, a step each. The floor is about 200 ms for the command, 60 to 70 for each of four or five
steps and for the last exits, and 35 for the watch: 550 to 650 ms. In the runs of the last table, the last task was told to stop about 500 ms after
the command's block. The first step takes 120 to 240 ms instead of 65, probably because 2,600 tasks start at once.

### Start-up, not changed

The JSON Schema library's initializer is about 14 of 30 ms under load, and the initializers allocate enough for two garbage collections.
With `GOGC=off` the fastest of 40 starts took 20 ms instead of 26. A package that suspends the collector from its own initializer would gain
that, but would also affect the processes that the binary starts for each task. A second binary for stack files would gain more, and cost
the single executable.

## Keeping connections across a handover

Survivors get fresh keys, and a lease needs streams that are bound to the keys of the epoch. So 2,000 workers made 8,000 TLS
handshakes to learn the handover, and 8,000 more to use it.

| option | verdict |
| --- | --- |
| Keep the survivors' keys | Not built. Keys that are stolen in different epochs would add up. |
| TLS resumption | Not built. It saves neither the TCP handshake nor the key exchange, and proves no new key. |
| Switch the epoch inside a running stream | Not built. Every heartbeat, read, delta and share in flight would need its own argument. |
| End the stream, and start another on the same connection | Chosen. It costs one round trip, while the managers reconnect to each other. |

Each end finishes with `EpochEnd`, at the lowest priority, so that nothing follows it. The dialer greets again, and the survivor signs the
connection's exporter value (RFC 9266) with its new key, under a domain of its own, the cluster ID and the new epoch.

### Why leases and reads still hold

Both arguments need one property of a stream: a reply on it comes from the holder of that manager's key for this epoch, and was written
after the request.

1. Only the two ends of a TLS 1.3 connection share its exporter value, and an honest manager signs only those of its own connections.
   A valid binding therefore shows that the holder of the new key is the other end. Someone who opened the connection with a stolen
   old key cannot sign it, and a signature that it obtains on another connection does not verify.
2. The dialer delivers nothing between learning the handover and verifying the binding. All four old streams have ended before the first
   new one starts. Heartbeat numbers, pending requests and deltas belong to a stream, so no old reply answers a new request.
3. The worker drops its lease when it enters the epoch. It needs three new confirmations and a read, as after a reconnection. The client
   discards all replies of the old set. The guard did not change.
4. A faulty survivor that withholds its `EpochEnd` delays a dialer by 250 ms. One without a valid handover ends only its own connection.

One thing is weaker. The TLS traffic keys outlive the epoch, so someone who once read a survivor's memory, and is on the path, could
go on speaking for it. Dialers therefore renew a kept connection after 1 to 2 minutes.

`internal/wire/link/rebind_test.go` tests the wrong bindings, the separation of the streams, the timeout and the renewal.

### What else was in the way

- A manager that was not ready dropped a worker's read, and the retries came after 250, 750 and 1,750 ms. It now holds the newest
  read, and starts the read wait once it is ready.
- With only that and the kept connections, a 12 s run still had a commit gap of 707 ms and a worst effect latency of 1,240 ms
  (1,052 and 1,939 ms at packet level), on a host with heavy CPU steal. With 20 workers the same code had 221 and 304 ms.
  So the rest was load, not round trips.
- The newcomer entered the epoch 165 to 340 ms after the survivors, and meanwhile refused 2,000 workers after their handshakes. Workers
  that have kept three connections now dial it after 0.5 to 2 s. If a survivor is faulty as well, their leases wait that long.
- Every worker syncs the handover before it uses it, and in the lab they share the managers' disk. d3f6dbd saved it up to 1.5 s later instead.
  That was reverted: a worker could act in an epoch and then restart in an older one, which the test of three replacements forbids, and
  real workers do not share a disk. The next figures were taken before the revert.
- The managers still reconnect to each other. That took 160 ms of the 221, and rebinding would save at most 90.

With all of these, one minute at peak load had an effect p99 of 84 ms, a worst command of 428 ms, a commit gap of 205 ms and a read p99
of 93 ms. That is one run. Its host had much less CPU steal, so it does not isolate the gain of the two delays.

## The first view of an epoch

View 1 belongs to manager 1. If that one was replaced, the new epoch waited for the learner, which follows the commits at a distance and connects last. The others then deposed and excluded it.
They now skip that view at once. In the simulator, with 5 ms links and a learner that is cut off, the first commit took 479 ms and now takes 35. After any other replacement it takes 23.

The rest of T18's gap is three round trips for the managers' new connections, and one commit. Keeping those connections would need a key binding in both directions, and is not built.
