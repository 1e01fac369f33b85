# Design review

## Problem

The packages were written in parallel, so the same logic could exist twice and the pages could lag the code. A model that wrote none
of it reviewed the tree: the import graph, a search for repeated lines and function names, `deadcode -test`, the linters, and a script
that resolves each link, flag, path and identifier in the pages. It compared the numbers of the protocol, limits, orchestration and
worker pages with the `limits.go` files. It read the code that those searches pointed to, and not every file.

## Fixed

| finding | change |
| --- | --- |
| Nothing enforced the direction of imports. The package table lacked 14 directories, and had `keystore` after `storage`, which it imports. | `internal/e2e/architecture` checks imports against that table, and eight rules on transitive imports. An import of `consensus` planted in `secret` fails both tests. The code broke no rule. |
| A cancellable sleep existed as three functions and six `select` statements, a poll twice, and a coalescing signal six times. | `internal/async/wait`. |
| Ten packages defined "fail on an error" under two names, and three "panic on an error". | `internal/require`. |
| Two in-memory streams, and two networks that edit responses to clients. | `linktest.NewPipe` and `testcluster.EditClientResponses`. |
| The syntax of names was a loop in `spec` and a regular expression in `bootstrap`. | `bootstrap` calls `spec`. |
| `cli.NewRootCommand` and `fleet.ValidateServiceSpec` had no caller. | Removed. |
| `ensure`, `exists`, `round`, `alternate` and `orient` did not say what they do. | Renamed. |
| `TestStolenManagerHoldsNoCredentialButItsOwn` failed in 1 of 48 runs under load. Its positive control needs the stolen manager's share on the wire. A lagging manager refuses the share, and a worker that has two others does not ask again. | The test adds tasks until the share is sent. Its assertions are unchanged. 144 of 144 runs passed. |

## Rejected

| finding | reason |
| --- | --- |
| `link.ReceiveBounded` looks like `ReceiveCounted` without one result. | I merged them, and undid it: the first does not scan messages of up to 256 KiB, which is nearly all. A comment now says so. |
| `audit` and `bench` repeat process supervision and percentiles, `audit` the sleep, and `bench` free ports. | They check and compare the lab, so they must not share its mistakes. `bench` is also another module. |
| The development cluster, the lab and the process driver each supervise children. | They differ in what matters: the first two end their children when they die, and the driver's must survive it. |
| Several packages' tests have a `waitUntil`. | Their intervals, clocks and failure output differ. |
| The reconnection backoff of `link` and `replica`. | Each is one `for` clause, with other bounds, and only one has jitter. |
| `cli.sanitize` and `apijson` both escape unprintable runes. | One writes Go escapes, and the other JSON escapes. |
| `bootstrap` and `state` both validate a manager's address. | The second is replicated behavior, and the first a stricter check of what an operator types. |
| `Pending.Done` and `Client.ListEndpoints` have no caller. | They belong to the public client. |
| Methods of one word, such as `slot.vacate` and `commitQueue.push`. | The receiver is the noun, as is usual in Go. |

No file but generated ones has more than 430 lines. Outside the journal, gRPC appears only where `bench` talks to etcd, SwarmKit or CometBFT.

## Second reading of the audit's `wipe-then-kill`

The step [stopped killing the liar](audit.md#what-it-found). That is right, and gives up no promise. A rejoining manager counts as
failed, so with the liar down, or rejoining after its restart, only two managers vote. The step still kills all three honest managers,
the rejoining one included, and runs every check. Without a lie it still kills all four. Safety while a liar comes and goes during a
rejoin is left to the simulator.

The step still asked for more than is promised, because a lie begins and ends with a restart of the liar. With `--duration 8s`,
`wipe-then-kill+view-change-flood` stalled for good for 2 of 6 seeds, and `+frame-peers` for none of 6. The flood starts before the
liar's own start-up check, which then finds signatures that its log lacks, and the wipe 625 ms later was the second rejoin.

The audit now waits for that liar to vote before it wipes. It also extends a lie that signs outside the log by up to 3 s while the
honest manager is rejoining; no run showed that second overlap. No check or bound changed. Seeds 1 to 14 of the step then passed. With
the call of `breakTie` removed, `wipe+equivocate` still stalls for 3 of 4 seeds, so the step finds the bug that it found before.

[Security](../docs/security.md#limits) said only that a liar plus a failed manager stops commits. It now says that a rejoining
manager is not one of P5's three, that a liar which stays away during a rejoin can be neither outvoted nor replaced, and what to do then.

## Second review: the changes since `696ed47`

A model that wrote none of them read that whole diff except generated code, and compared the pages with it. It repeated the searches for
duplicated lines, dead code and broken references. Imports still point one way, and each new test asserts something. No fix changes behavior.

| finding | change |
| --- | --- |
| The worker's guard had `authorize` and `authorizeAction`, and only the second may precede a driver call. | The first is `checkLease`, and returns no assignment that a caller could act on. |
| Four limits were literals, or lay outside `limits.go`. | Named and moved. |
| `collector.go` tuned the garbage collector in a package of Prometheus collectors. A gate was a semaphore, a turn a lock, and a share a fraction. | Renamed. |
| The rate limit of a worker's stream was in the reporter, a silence timeout outside the liveness scan, and the port tests apart from their code. | Moved. |
| The changelog had none of the changes, the map of promises none of the new tests, and no page listed the manager's metrics. | Added. |

| left as it is | reason |
| --- | --- |
| Only tests use `netem.Uplink`. | It is network emulation like the rest of its package, and is not in the `quorate` binary. |
| The two tests in `internal/manager/bandwidth_test.go` run on the real clock. | They need real sockets, and assert leases and evictions, not speed. Together they passed once under `-race` on two cores, in 21 and 28 s. |
| `pushWithinWindow` spreads work over goroutines, as `processChunks` does. | It stops when the window is full, so it cannot divide its items beforehand. |
| `PushedShare` repeats two fields of `SecretReply`. | A reply is matched by its request's ID, and a push by name and version. |
