# Exec through an untrusted relay

## Problem

A shell in a container needed root on its worker, which bypasses every certificate and leaves no record. Workers accept no connections from operators, so a
session must pass a manager, which may be faulty. The targets were a prompt within 300 ms on the reference network, and a copy at 90% of the limit of 8 MiB/s.

## Options

The rejected options were not built. Their round trips are counted, not measured.

| question | option | verdict |
| --- | --- | --- |
| transport | Sealed requests on the existing streams, as for [logs](task-logs.md) | A shell would poll, and bulk data would share a connection with heartbeats and pass the concentrators. |
| | Two dedicated connections, with TLS inside | Chosen. |
| order | Commit the grant, and show it to the manager | After the commit come two connections and the inner handshake: about 3 round trips to the manager, 4 to the worker, and the request. |
| | Connect during the commit | Chosen. Only the request follows the commit. The manager checks the key's rights in its own state, which only protects its resources. |
| relay | The nearest manager, with a timeout | A faulty one adds the timeout to every session. |
| | All four at once | Chosen. It costs the worker three more connections for a moment, and needs no estimate of distances. |
| flow control | `link.Splice` of forwarded connections | Its window of 128 KiB allows 2 MiB/s at 60 ms. |
| | One window of 2 MiB that the manager can see | Chosen. With credits inside the TLS connection, an operator could fill the manager's queue for a worker. |
| renewals | Inside the TLS connection | They would wait behind input that the process does not read, and the session would expire. |
| | Beside it | Chosen. A receipt certifies itself, and names the client's key. |
| constraints | The task's revision must have the key's constraints | A task can outlive the record of its revision. |
| | The task's worker must satisfy them | Chosen. The constraints exist to keep a key off other workers. |

The engine has no request that kills an exec process, and keeps the process when its client disappears. Killing the process group misses the jobs of an interactive shell,
so the agent kills the session, and refuses to start a process that it could not kill. The engine also reports a failed start as the command's output, with the exit code 126 or 127, which
`task cp` would have parsed as an archive. The agent therefore waits for the process's PID before it sends any output.

## Results

[The figures](../docs/internals/task-access.md#measurements) reach 95% of the rate limit. The prompt is within 300 ms in three regions, and takes 323 ms in the farthest, on a busy machine.
Even there, only one round trip to the worker and the engine's start of the process follow the commit of a new client's first command.

We assumed that backpressure on the engine's stream loses nothing, which [is wrong after an exit](bugs/client-53-exec-output-after-exit.md).
