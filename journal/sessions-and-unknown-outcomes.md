# Sessions and unknown outcomes

## Problem

P4 asks for exactly-once execution in send order while one leader in four may repeat, reorder or hold back commands. A
client that lost its receipt must be able to learn the outcome. Both need per-session state, and every collection in
the state needs a bound.

## Decisions

**The expiry is part of the session's identity.** The key is (expiry, signer, ID). If the expiry were only a field, a
client could sign two expiries for one ID; once the first record was swept, sequence numbers would start again. With the
expiry first in the key, expired sessions are also a prefix of the table, so the sweep needs no second index.

**Four classes, and only one writes.** `Classify` and `Execute` share one function, so the pool and the state cannot
disagree. Two cases in the [starting design](starting-design.md) looked like rejections and are not:

- A new cluster has time 0, and after an outage cluster time lags by the length of the outage. Clients date sessions from
  real clocks, so the expiry is then more than the one-hour lifetime ahead. Rejecting needs a record, or the command could
  get a second receipt later; storing one lets a key keep a record for ever. So the command is `Future`: it waits, and
  the reports that run first in a block make it executable.
- A signer over its storage limit cannot be given a rejection either, because the rejection is what is stored.

**Two storage thresholds.** With a single one, an operator over quota would see only timeouts. Above 32 MiB per signer,
commands get a `QUOTA_EXCEEDED` receipt that says why; above 40 MiB they are `Future`, unless they acknowledge an earlier
result. The quota is in bytes, not rows: a result of 4,096 scale operations is thousands of bytes, and a usual one about
50. A cluster-wide pair of thresholds bounds the sum, and spares signers under 64 KiB, so that a flood from other keys
cannot stop the administrator from revoking them.

**Sessions outlive their signer.** Deleting a revoked key's sessions would make its old commands executable again if the
key were added back within the hour. Commands of an unknown key produce no result: a result needs a record, and anyone can
make keys.

**Results stay until acknowledged, indexed by command ID.** Receipts need the Merkle tree of their block, which a manager
loses on restart, so the durable answer to "did it apply?" is a read. A scan instead of the index was considered and not
built: after a manager restart a client resolves all its outstanding commands, and each would scan up to a million rows.
The index is not free. In a CPU profile of all the package's benchmarks, acknowledging and recording results took 2.1 s
of the 10.9 s in `Execute`. After the acknowledgement, the event trail still has the outcome by command ID.

**Three event trails.** At 400 commands/s a single trail of 8,192 events would cover 20 s, and any key could erase the
record of an added administrator by sending rejected commands. Scaling and rejections, workload changes, and changes of
access each have their own trail; queries merge them by number.

**Forks only for several operations.** Each operation validates before it writes, so the usual command of one operation
runs in place. `FuzzExecute` checks that a rejected command leaves every query result unchanged.

## Cost

`go test ./internal/state -run '^$' -bench .`, 2,000 workers and 30,000 tasks, one run on a 32-core AMD EPYC virtual
machine with a load average near 9 from other jobs. Time in `Execute`, without the garbage collector's own threads:

| block | per command, no task change | per command, one task started or stopped, with four managers' facts |
| --- | --- | --- |
| 1 command | 35 us | 74 us |
| 32 commands | 14 us | 35 us |
| 512 commands | 12 us | 23 us |

An empty block took 7.9 us and 47 allocations. Small blocks pay for copying the B-tree paths that large ones share.
