# Planted bugs

## The problem

The tests passed, but that does not show that they can fail. Each package tested its own rules against fakes of its neighbours,
so I expected gaps where the packages join.

## Decisions

**Text replacements through `go test -overlay`.** I did not build the alternatives. A switch in the production code puts an
unsafe path into the product. Patch files need a copy of the tree, and their context lines go stale with every nearby edit. A
general mutation tool changes thousands of operators, most of them harmless, where I wanted one bug for each rule of the protocol.

**Each bug names one test.** "Some test fails" costs a whole suite for each bug, and would accept a golden hash that changes
with any edit.

**Only a verdict counts.** The test must pass without the bug, and a panic or a timeout does not count as caught. That rule paid
at once: with "one digest answers a read", the client followed a liar's endless pages until the 5-minute timeout.

## What it found

Reading the manager showed that no test withheld a commit from it. The simulator checks the read barrier's value, and the
client's and the worker's tests assume that managers wait. Nothing checked that the manager calls the barrier. The new tests drop
the block votes between four real managers, and then send a voter a read, an assignment read, a share request and a heartbeat.
Each has a planted bug.

Of the first 55 bugs, the named test missed or failed to decide 5, and one was caught for the wrong reason:

| bug | cause | change |
| --- | --- | --- |
| Two skip votes form a certificate | The table's only pair of skips was also a lock. | A row with the leader's skip and one more. |
| Two equal digests answer a read | In the test with two managers, the one asked for the body was down. | A test with a liar and a lagging manager that agree. |
| One digest answers a read | The timeout above. | A test with one forged result at the highest height. |
| Votes are not restored from the log | I named the wrong test: a manager that forgot a skip vote just casts it again. | The power loss test catches it. |
| One peer vouches for a snapshot | I named the wrong test. | The catch-up test catches it. |
| No lease | The test failed only on an error message, because the read is required too. | The test of a cut-off worker, where a task starts. |

I found the last one by reading each failure message, which `-verbose` prints. None of the survivors was a bug in the product.

## The state machine in the simulator

The simulator ran only a ledger. The second workload uses the manager's own payload validation, execution and snapshots, with
real Ed25519 signatures on commands and reports. It keeps a pool of its own, because the manager's reads the real clock, and it
starts from a state whose clock already runs, so that a planned handover is never refused for lack of recent reports. It has no
secrets and one session.

Seeds 0 to 4,999 found no violation: 235,426 commands, 334,924 task changes, 1,862 handovers, 2,522 rejoins and 409 snapshot
transfers. A seed costs 91 ms of CPU, against 14 ms with the ledger, so the ledger stays the workload for long sweeps.

## A test that passed for the wrong reason

My first test of a snapshot on a slow link passed in 0.16 s, where the link needed 5 s. It throttled only the connections that
the manager dialed, and the chunks arrived on those that it accepted. It now throttles both, and fails if the transfer is too
fast. With 300 MiB the transfer took 5.4 s, and the slowest of the 182 commits during it took 27 ms.

## The race detector

With it, on 8 busy cores, `audit` took 346 s against 78 s, and the product's code that it tests runs in other processes. It runs
without, as do the model and the simulator, whose runs are single-threaded.

## Flaky tests

**The read wait tests failed twice for faults of their own.** If the filter began after only the leader's vote of a view, the
cluster stalled in that view, and the vote that the test waited for never came. After that fix, 3 of 168 runs committed although
every vote was dropped: on a busy machine a manager timed out, and the locks carried the votes to the leader. The filter now drops
whole views, and locks too. It then passed 336 runs on an overloaded machine.

**Two managers got one port.** A test chose random ports and closed each before it chose the next. The same can happen between
two packages' tests whenever a manager is stopped. `ListenOnLoopback` now holds the UDP port of the same number as a reservation
that all processes see, and that ends with the process.

## A bug that a later defense hid

After the [overload rule](order-pacing.md) was added, the cluster test of manager outages passed without the grace period. The likely reason is that
the workers report late replies after a hang, which postpones claims of silence too. The planted bug now names the witness's own test, which
fails every time. The cluster test is unchanged.

## Two guards that other rules had come to hide

**A restarted leader's second proposal.** Removing the rule in `findProposalParent` failed no test, because such a leader resigns before it proposes.
It does not resign while it is far behind. The signer allows an identical first block, and has lost the later ones, so without the rule the leader then
signs two blocks at one height. A test now restarts a leader in that state.

**The echoed branch of a fork.** The test in virtual time passed without that rule, and 143 combinations of successor, starved peers and
delays had the same commit gap with and without it. The rule once avoided a refused request of 200 ms, and now saves one round trip, if the echo precedes the
closing votes. A scripted test fixes that order, and requires the successor's proposal within three delays.
