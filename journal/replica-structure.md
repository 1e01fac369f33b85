# Three layers, one event loop, and a synchronous disk

## The problem

Many of the published failures of consensus systems that we turned into tests are in restart, catch-up and reconfiguration, and not in
voting. A pure core with recovery in goroutines around it would leave exactly that code out of the simulator.

## The layers

The core is pure. The node adds everything that touches the disk, and is deterministic: it calls a `vfs.FS`, and hands slow work to
its environment as closures. The runtime has no protocol logic. The simulator replaces only the runtime.

The core verifies every signature itself, so there is one gate for live messages, catch-up and start-up replies. The runtime
verifies the same signatures first, on each peer's goroutine, into a cache. It decides nothing, and a signature that it misses
costs time only. The alternative was typed "verified" messages, which would have put a security check outside the simulator.

## The disk is synchronous

I planned a persister goroutine. It needs the rule "start no execution while a signature waits for its sync", or a 100 ms block
delays a finished vote. With that rule, the loop has almost nothing to do during a sync, so it does the sync itself. Two things keep
that cheap: a step that commits never signs, so commits do not wait for the disk; and a payload of 128 KiB or more is synced
in the background during its execution. For a small block an early sync would make three in a row instead of two.

The log and the mark are synced one after the other. In parallel they would save one sync, but a power loss could leave the mark
ahead of the log on several managers, and a rejoin needs the other three.

The mark is a count of signing records. A view number would miss the loss of a late block vote, which follows an early skip vote
for a higher view.

`go test ./internal/replica -run '^$' -bench Commit -benchtime 2s`, four replicas in one process, with TLS and fsync. One run, on a
shared 32-core machine with a load average of 18:

| load | result |
| --- | --- |
| one command at a time, until all four have applied it | 2.35 ms |
| 16,000 commands of 200 bytes in flight | 330,000 a second |

Four syncs lie on that path, two for the proposal and two for the vote, which is 1.5 ms at 370 µs each.

## Catch-up asks everyone

Choosing one source needs scores and timeouts, and a liar trickles just inside them. One request in flight to every peer that claims
to be ahead needs neither. It costs up to three times the bandwidth for blocks, of which the log holds two snapshot intervals.
Snapshots are larger, so their chunks are striped, and only the last are requested twice.

The [starting design](starting-design.md) had two peers vouch for one digest. Then a liar's bad chunk shows only at the end, and nobody knows whose it was.
They now vouch for a list of chunk digests.

Snapshots at fixed heights fit no load: a block holds between 0 and 6 MiB. They follow the chain's cumulative bytes, which all
managers agree on. Two details were missing from the starting design. A slow transfer outlives the snapshot and the log behind it, so requests
pin both. And a snapshot's block may be final only through a descendant, so the manager is not ready until the next commit.
