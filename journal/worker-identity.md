# One agent for each key, and removal by certificate

## A copied data directory

Two agents with one key each superseded the other's streams, both collected three confirmations, and both ran every task.

| option | result |
| --- | --- |
| Refuse a stream while another is open | The copy takes over during each restart of the original, whose tasks keep running. |
| A random ID for each agent process, bound for one lease | Safe, but every restart waits 6 s for its own predecessor. |
| An ID or a counter in the data directory | It is copied too. |
| A hash of the boot ID, the PID namespace and the directory's path | Chosen. A restart keeps it. A copy differs in at least one of them, unless the machine's memory is copied too. |

Each manager binds a key to one ID until 8 s after its last heartbeat. Two leases share two managers, and so an honest one. No consensus is needed.
Two agents that start together can get two managers each, so a manager switches to the lower ID once its agent has lacked a lease for 3 s. My first design switched at
once. A faulty manager could then complete the old agent's lease with confirmations that were still valid, so the new agent now waits one lease.

The binding is in memory. If all managers restart while a copy is retrying, the copy may win. It then reports the confirmed tasks as failed and does
not start them ([task-supervisor.md](task-supervisor.md)), and the original exits with an error and leaves its processes running. A refused agent exits after 15 s to keep that window small.

## Removal

A removed worker got no more orders, so it kept its tasks and secrets. With `--join-file` in its unit, its next start enrolled the same key again.

| option | result |
| --- | --- |
| Stop when three managers refuse the key | It breaks P2, and managers that lag refuse a new worker too. |
| Send the receipt of the removal | It reaches only a worker that is connected, unless receipts are stored without limit. |
| Keep an empty leaf at the worker's index | Indexes would never be reused, and there are 65,536. |
| A second Merkle tree of final assignments, joined to the assignments root | Chosen. |

The guard needed no change, because a Merkle path may have any length. An agent of the first release therefore stops its tasks too. From the first
removal on, each whole order has one more hash of 32 bytes, and deltas omit it.

A removed machine could join again with a new token, and still can, with a new key. The agent stores the key of the last token that it was started with while
enrolled, so that neither the old token nor one that was rotated in before a restart brings it back.
