# The layout of the fleet's state

## Problem

Blocks execute speculatively and old versions serve reads, so all state is copied on write. A task is written four times in
its life (assigned, started, stopping, exited), and the aim was 15 µs for a task change with its fact.

## What a write costs

`BenchmarkForkAndSet`, the first write to a fork of 20,000 entries, three runs each on a loaded machine:

| structure | time | bytes | allocations |
| --- | --- | --- | --- |
| tidwall/btree, degree 32 (its default) | 2.7 to 3.5 µs | 2,774 | 9 |
| tidwall/btree, degree 8 | 2.9 to 3.1 µs | 1,398 | 17 |
| radix tree with 8 children | 1.2 µs | 720 | 5 |

I expected degree 8 to be faster than 32. It is not, and only halves what old versions retain. The usual layout, a table of
tasks with indexes by worker and by service, would pay three such B-tree writes for a change and more for its fact, so:

- **There is no table of tasks.** A task's ID ends in its worker's index, and the worker holds its tasks. The worker is copied
  anyway, for its assignment. The price is IDs that are not dense.
- **Workers, services and slots are in radix trees.** Their subtree counts also give the lowest free slot.
- **Steady slots are in no index**, and a pending replica is only a count.
- **The state hash covers a log of writes**, encoded as they happen, so nothing is read back at the end of a block.

A block of ten scale commands then costs 14 µs a change at 2,000 workers. In its profile the assignments tree takes 40%,
which the protocol dictates: the worker's whole assignment and its path. SHA-256 alone is 14%, so the floor is about 2 µs.
Nothing else stands out, and I stopped there.

`btree.Map.Copy` writes a new isolation ID to its receiver, so calling it on a shared version is a data race. The first fix
copied the struct and called `Copy` on that, for every map in every fork. Deferring the call to a fork's first write took
that block from 552 to 515 allocations, and from 353, 355 and 361 µs to 360, 320 and 329 µs in alternating runs.

## The budget

The [starting design](starting-design.md) asks for one fair budget. One class cannot both finish a command of 800 changes in its own block and keep
the blocks of a 100,000-replica deploy short, so the services of a block's own commands have a budget apart from the backlog.
The first version gave the backlog 1,280 changes in every block, and such blocks took up to 22 ms at p99, which each arriving
command would wait for. It now gets about a quarter of that while commands keep arriving. `bulk-load.md` has the effect end to
end.

The share per command is what keeps a high command rate from piling up as backlog. At a flat 20 changes it would let one full
block do 82,000 changes, near a second, and trip the leader timeout, so it drops to 4 after 200 commands.

Known miss: draining 200 workers in one block makes one block of 33 to 44 ms, because each drain has its share, and because the
stops that follow facts are outside the budget.
