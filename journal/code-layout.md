# The layout of the code

## Problem

The imports were layered and the files were small, but the tree did not show it. `internal/` had 29 directories side by side, and a third of the source
was verification tooling scattered among the product. `fleet.Fleet` had 171 methods in 25 files, and was the store, the scheduler, the orchestrator, the
query engine and the snapshot codec at once. `manager.Manager` had 68 methods for seven jobs. There were five ways to start a cluster, five
harnesses for consensus and four supervisors of child processes. Many names were our own metaphors, which a new reader had to learn first.

All of this was changed in one step, from `afd6be3` on, and no behavior was to change. The golden hashes, the fixtures of release 0.1.0 and the upgrade
tests were not allowed to change with it. [The index](README.md#old-terms-and-paths) maps the old terms and paths to the new ones.

## Two levels

The first level of `internal/` now names the parts of the design, and `verify` and `e2e` hold all that only tests it. The table in
[Architecture](../docs/internals/architecture.md#packages) had one row for each layer, with full paths in import order, so the packages of one directory were
spread over it. It now has one row for each directory. That is possible only if the directories themselves have no import cycle, and writing the table
found one: `client/export` imported `apijson` from `frontend`, which imports the client.

The messages that only managers and workers exchange left the public `api`. `certificate.Header` stayed public, because evidence of two proposals is
verified with it. `client.WithNetwork` named an internal type, and became a generic option in `link`. A hook that `init` sets would not have been
type-checked, and a value in a context would have been hidden.

## The fleet

`Fleet` became the packages `store`, `scheduler`, `orchestrator`, `query` and `snapshot`. The methods were moved by a type-aware rewrite, because every
charge against the block's budget and the order of writes reach the hash.

| question | chosen | rejected, and why |
| --- | --- | --- |
| How to separate the parts | Packages, so that the compiler enforces the direction. The price is that the store's records have exported fields. | Embedded views in one package enforce nothing. |
| What the rest of the state sees | The orchestrator. The manager gets only a `query.Reader`, so it cannot write. | A facade over all five. |
| What the scheduler takes | The concrete store. | An interface would keep its inner loops from being inlined. This was not measured. |
| Rollouts | They stay in the orchestrator. | A package of their own: at the time of the split, they and `startTask` called each other. |
| Feature level 1 | Its own algorithms are in `level1*.go`, and small differences stay branches. | A second orchestrator would duplicate the reconciliation. |
| Operations | One table of typed definitions, searched in order with the scale first. It replaces six switches. | A map keyed by `reflect.Type`: the determinism check forbids `reflect`. |

Inside the orchestrator, the steps belong to five controllers with one-way dependencies: workers, replicas, rollouts, tasks and revisions. Counted with
cachegrind, the instructions changed by +0.07% for a block of scale commands, -0.2% for a deploy, -0.4% for a drain, -0.3% for a snapshot and +0.7% for a
list of tasks. An empty block takes 3.4% more, for one more allocation of 160 bytes.

## The manager and the worker

`Manager` went from 68 methods to 28. The dispatcher, the reports, the reads, the freshness check and the committed states each became a package, whose
`Config` lists all that it uses of the others. One interface back to `Manager` was rejected, because it would keep the cycle and hide what each part uses.
Command admission, payload validation and the clients' streams stay together, because they share the pool and the cache of verifiers.

The worker's guard became a package of about 270 lines without I/O. Its state is private, so the compiler shows that only a verified assignment update can
write it. The agent stays at the root of `internal/worker`, since a package of its own would only have renamed imports.

## Types across consensus

The application's state and effects crossed consensus as `any`. `consensus.Application` now takes both as type parameters, and one adapter erases them for
the protocol, at the cost of one slice for each call of `Commit`. Type parameters on the core, the node and the replica were rejected. They would have
appeared on nearly every method that a security reviewer reads, for values that the protocol never inspects.

## Harnesses

The aim was one of each. That held for the parts, but not for the whole harnesses.

| kind | merged | left apart, and why |
| --- | --- | --- |
| Child processes | `cluster/child` serves the development cluster, the lab, the audit and the end-to-end tests. | `bench/` keeps its own. In a trial, importing the main module raised 16 of its dependencies, among them CometBFT's signature library, so the compared systems would no longer have been the measured builds. |
| Clusters | `cluster/launcher` runs nodes as processes, and `verify/inprocess` runs them in one process. `testcluster` only wraps the latter, so the demonstration links no test code. | The lab's supervisor uses `child` directly. It reconciles its components with a list of faults, which a launcher would only wrap. |
| Consensus | `consensustest` replaces three signature schemes, five manager sets, three schedulers and two key directories. A benchmark that duplicated `corebench` is gone. | The drivers. Unit tests script single messages, the search needs a cost model and no disk, and the simulator needs whole nodes. A shared network would also change the random draws, so the pinned seeds would no longer reach the faults that they once exposed. |
| Workloads | Nothing. | The lab's generator is already the only source of traces. The audit draws its commands as it runs and must stay independent, and the two benchmarks of ordering send opaque payloads. They share one line for Poisson arrivals, and a merge would change what a seed gives. |

After the merge, 240 seeds of the simulator gave the same number of events, height, final block and fault counts as before. Of 44 results in virtual time,
42 were the same. The other two are runs with noise, and the test signatures now have another size.

## Libraries and waits

testify replaced our own assertions, and `prometheus/procfs` most of our parsing of `/proc`. Four reads remain: procfs lacks a zombie's exit status, the
list of children and the boot ID, and it truncates an environment at 1 MiB.

A test cluster can now run in virtual time over in-memory connections, which took the outage tests from 18 and 30 s to between 1 and 6 s. Under the race
detector they still use real time and sockets, because the Go 1.26 runtime crashed there on a timer that was already due. A test that lacks a program or a
privilege is skipped, but fails if `CI` is set.

## The command line and its version

The CLI was split into what its commands share and five groups of commands. One package for each command was rejected, because `service`, `stack`, `secret`
and `node` share their helpers. The help of all 89 commands is the same apart from three rewordings.

A package built from an unreleased commit called itself 0.1.0. It now has that version only on the clean, tagged commit, and otherwise
`0.1.0+TIME.REVISION`. Go's own pseudo-version was rejected for packages, because Debian would sort `0.0.0-...` before the release.

## Names and the manual

The most frequent metaphors were renamed mechanically, and each package and page was then repaired by reading it. Names that users or stored data depend on
kept their old words: the trace's `victim`, the strategy's `fact_count`, the behaviors `forge-orders` and `silent`, and the metrics about orders.

The manual cited commits, and showed figures of older code beside current ones. Those moved to [release-0.1.0-figures.md](release-0.1.0-figures.md) and
[retired-measurements.md](retired-measurements.md). Tests now run the tutorial, resolve every link, and check the functions that the contributor's guide
names, because such pages otherwise go stale with the next rename.

## A first reading

The result was checked by a reading that used only the repository. The README's commands and the tutorial ran as written. The example of the
contributor's guide, a new spec field, took one line in each of five source files, besides the schema. Its tests passed at the first attempt, and
the field reached a running container from the flag, from `service update` and from a stack file. These were the obstacles:

| obstacle | change |
| --- | --- |
| The guide ended at unit tests, and the tutorial's cluster runs stand-ins, in which a container's field has no effect. | The guide shows the field in a container. |
| A search for callers ends at each queue between goroutines, and the guide's steps did not name the loops. | A second table names them. |
| One concept had two names: the learner was an observer in the replica, and the manual's read wait was the code's read barrier. | `IsObserver` became `IsLearner`. The manual defines the barrier. |
| One name had two meanings on the path of a command: the client had a dispatcher, and the manager and the state both had `finishBlock`. | They became `runSendLoop` and `finishCommit`. |
| The glossary lacked words that the code uses everywhere, such as fleet, revision, mark and guard, and the old words that formats keep. | It has both. |
| The mechanical rename had changed comments about fields that kept their names, such as `Newcomer`, and left articles such as "an workerpb". | Repaired. A comparison of each doc comment with its declaration found the first kind, and a search for "a" and "an" the second. |
| That rename also left one line of `level2.txt` out of order, so `scripts/generate` changed a clean checkout. | Regenerated. The set of fields is the same. |

Two overloaded words remain. A `slot` is a replica of a service in the state and a height of a view in consensus, but those packages cannot import each
other. `grant` is a service's permission, a permission to read logs, and privately in the client its clock and credits.

## The four adversaries

The simulator has one adversary that rewrites a real node's messages and one that composes its own. The lab has one that follows a strategy file,
and named behaviors on real processes. They differ in what they know and in their clocks, so their decisions stay apart. What they shared by copy
was the building of messages, which changes with the wire format: a header with a raw signature, a complaint, a skip certificate, a vote that joins
an honest one, a completed commit certificate and the leader of a view. Each is now one function of `consensustest/forge`. The totals of 240 seeds
of the simulator were the same before and after.
