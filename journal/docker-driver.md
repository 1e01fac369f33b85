# Running real containers

## Problem

A task was a sleeping process, so `nginx:doesnotexist` showed as 1/1. The agent also made one driver call at a time, so a start of 15 s would
have delayed every stop on its worker by 15 s. All observations below are from Docker 20.10.24 with overlay2 and cgroup v1.

## The agent

`Prepare` and `Start` run on goroutines of their own, and both pass the guard. The limit of 16 concurrent starts is in the agent. A queue in the
driver would have separated a start from its check of the certificate by an unbounded time. While a start of an omitted task is in progress, the agent
withholds the new change counter, because managers take that counter as proof that the task has no process. The memory driver declares itself
immediate and is still called inline, so the path of the main job has no new goroutine.

## Choices

| question | options | choice |
| --- | --- | --- |
| Where is a task's record? | A ledger as for processes; container labels | Labels. They are written with the container, need no fsync of ours, and survive a wiped data directory. |
| Which containers are ours? | By worker key; by the directory's path | A hash of the path, then stored in the directory. The key does not exist yet when the driver opens, and is lost with the disk. The name must match too, since `docker commit` copies labels into other containers. |
| How is an exit noticed? | The event stream; one wait for each container | A wait followed by an inspection. Events that are sent during an engine restart are lost. |
| Who probes? | The engine; the agent | The agent. Before API 1.44 the engine's first probe comes after a whole interval, 30 s by default, and it has no HTTP probe. The API cannot kill a probe that timed out, so no second one starts beside it. |
| How are logs read? | Follow every container; copy on demand | On demand and before a removal. The log protocol needs byte offsets, which the engine lacks, and following would write every byte twice. |
| Where are configs? | Objects with versions; in the spec | In the spec. The certificate then covers the content, and a change rolls like any other. The cost is the spec's limit of 128 KiB. |
| What does an old worker do with `read_only`? | Version negotiation; runtimes | It would ignore the field. It states no runtime, so it counts as a stand-in worker and gets no container. |
| Does an administrator's own deploy need a grant? | No; yes | Yes. Otherwise the next deployer inherits the privilege without a record, and a later rule of two administrators has a way around it. |
| Does a granted path cover those below it? | Yes; no | No. A container that can write there can replace a subdirectory with a link to `/`. |

## What was wrong at first

- The implicit runtime constraint changed the sort order of the scheduler's wait groups, and so its decisions at feature level 1. The golden hashes still
  passed. The comparison with the previous release failed in 3 of 12 histories.
- The `local` log driver drops the newline after a line above 16 KiB, so the next line was joined to it. The parts of one line share a timestamp, which now decides.
- Registry credentials are a secret, and a new version of a secret rolled its services. With short-lived tokens, every `stack deploy --with-registry-auth`
  would have restarted every database. Specs are now compared without that one version.
- The registry library falls back to HTTP for private addresses, where anyone on the path could choose the digest that the operator signs. A transport refuses that.

## Cost

One trial of `bench/containers --samples 8`, on a machine with a load average above 30, gave medians of 389 ms for the engine alone, 406 ms for Quorate and
554 ms for Swarm. That shows that the benchmark works, and is too small and noisy to publish. Beyond `create` and `start`, the driver makes one image inspection
for each task, and one volume inspection for each named volume.
