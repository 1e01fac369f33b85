# Review of the remaining wrong results, and of the docker driver

A model that had written none of this code read the manual for caveats, the tests that had changed since the first release, and the docker
driver beside the Engine API's description, its client's source and the OCI distribution specification.

## Fixed

| finding | how it was found | fix, and the options that lost |
| --- | --- | --- |
| A stop-first update of containers could pull, discard and pull again without end. Each round reset the progress deadline. | Long runs of the container property test, all with the small block budget. | A hold began if the service was not blocked, but ended only if no replica was missing either. One function now decides both. My first three regression tests passed on the old code: the missing replicas must have been pending before the update. |
| Tasks that were reinstated during an update could keep violating the maximum per worker of an earlier one. | One history in those runs. | The rollout skipped its scan because its own spec change had no placement change. A revisited slot now always forces the scan. |
| After updates to A, to B and back to A, the crash of a task that was left from the first A did not count. | Two of 100,000 container histories, once the wait after the first batch had changed their course. | Only slots of the stable revision are exempt. |
| A scale-down during a paused update removed a superseded revision's task before the failed revision's. | The trace of one of those histories. No check covered it. | It takes the current revision's slots first. |
| A revision that crashes soon after it is ready reached many slots. | The journal. | The second batch waits for the monitor period, up to 5 s. Waiting after every batch would add 500 s to 100 replicas. Without the cap, a monitor period of an hour would stall an update that Swarm finishes. Dropping the final monitor period instead would miss the last batch's failures. Sleeping stand-ins have no code to crash and do not wait, so their update timings are up to 5 s shorter than those of real tasks. |
| Removing a label stopped all tasks that needed it at once. | The manual. | Serving tasks move as in a drain. The cost is that a label no longer revokes trust at once; `node rm --force` does. |
| An update that waited for down workers during a pause of evictions was rolled back. | Reading. | It pauses and names the outage. Extending the deadline would leave `service update` waiting without end. |
| A worker without an engine got tasks, and its dead containers counted as running for as long as the engine was away. | Reading. | Heartbeats carry the condition, and the fleet treats it as a missing lease. Stopping the heartbeats would evict containers that live restore keeps running. After 30 s, `/proc` decides whether a container still runs; its exit code is then unknown. |
| The log of a container with a terminal lost an unterminated last line, and had timestamps inside lines of 16 KiB. | The stream has no frames. A test on engine 20.10 confirmed both. | Messages are split at the engine's own length. |
| A read-only grant allowed slave propagation, through which later mounts of the host are writable. | Reading. | It needs `bind:`. |
| A placeholder could expand a volume's name to `shop_/../other`, which became part of a request's path. | Reading. | The driver checks the expanded name. |
| Counting a worker's replicas was quadratic in its stopping or held tasks. | Reading. | Three linear passes, and one in the usual case. |
| `service rm` left the secret of `--with-registry-auth`. | Reading. | It removes the secret if a label shows that the flag wrote it. The name alone could be an operator's own secret. With `--detach` it may only warn, because the tasks still use it. |
| Cancelling another key's command succeeded without effect. | The manual. | It is denied if the cluster has the result. Before that nobody knows the signer, so the command line warns. Letting the ID alone authorize would let a faulty manager with a scaler's key cancel that key's removal. |
| The gateway listed an absent stack as empty. | Reading. | A `warning` member. With 404, a watcher would keep the endpoints of a removed stack. |

## Kept

| finding | reason |
| --- | --- |
| An agent that a copy has displaced leaves its tasks running. | No certificate orders the stop. A copy on the same machine also adopts the original's processes, and would kill them. The agent now logs the count and the remedy. |
| Narrowing a global service's constraints stops tasks at once. | It is a scale-down: there is no replacement to wait for. |
| A cached image runs without credentials. | As in Docker. Asking the registry would make each start depend on it. |
| Ulimits, groups and sysctls need no grant. | Groups and the sysctls that the runtime accepts stay in the container's namespaces. Ulimits can exhaust a worker, but so can a container without limits. |
| The digest from a `HEAD` request is not verified. | The registry chooses what a tag names either way, and the engine verifies the pull. The header is optional, and `GET` covers its absence. |

## Tests

The changed example tests follow changed behavior, and none was weaker. Three property checks could be stricter, and now are. A start of an
earlier revision was not checked at all, and no start was checked against a missing lease. The convergence check accepted any surplus slot during
a rollout as a canary. And the allowance for global tasks on a draining worker also covered new slots. A failure with "slots by phase do not add up",
whose seed was lost, did not recur; it was [explained later](rare-failures.md).

New end-to-end tests cover a registry with TLS and bearer tokens, an index with several platforms, and the gateway's resolution. They found no fault.
The engine does not verify the certificate of a registry on loopback, so only the client's check is tested. A privileged container is created but
not started: the test machine lacks capabilities, and its engine reports "unable to apply caps".

## Open

The first read of a container's log copies it from the engine within 3 s. At a load average above 200, a log of more than 8 MiB
took longer, and the read failed with an error. This was [fixed later](rare-failures.md).
