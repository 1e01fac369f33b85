# Rollouts, drains and evictions

These choices were made by argument and checked by tests. None was timed against its alternative.

## Stop-first in one block

Stop-first means that the new task starts after the old one has exited. If the managers wait for that exit, the first batch
needs two commits and a witness report between them, more than twice the latency of any other command. Starting the new task
elsewhere at once is fast, and is not stop-first. Instead the new task replaces the old one on the same worker in one change of
the assignment, and the worker holds a start until the previous task of its slot has exited. The reservation never becomes
free in between, so no pending task can take it. Only when that worker cannot take the new spec does the slot wait for the
confirmed exit; its start then counts as a continuation, like the stop that ends a start-first move.

## One mechanism for three moves

A start-first update, a drain and an eviction all make a slot's task its predecessor and leave the slot vacant. The predecessor
stops when the next task is ready, and is reinstated if its worker recovers before one is placed. If a replacement's own worker
fails, the replacement is stopped instead of becoming a second predecessor, so flapping workers cannot put more than two
assigned tasks in a slot.

## Holes in the starting design

The [starting design](starting-design.md) missed the following.

- **A superseding update could take down healthy replicas first.** Walking slots in order after a failed update leaves the
  broken slot broken while it replaces working ones. A rollout now begins with the slots that serve nothing, and they count
  against its first batch.
- **"Roll back to the previous spec" can restore a bad one**, when one unfinished update superseded another. An automatic
  rollback returns to the last revision that completed, and keeps that revision's secret versions stored.
- **The eviction pause had no way out.** Workers that are gone for good would keep "most of the fleet" silent forever. Drained
  down workers do not count, and draining one evicts it at once. Fewer than three down workers never pause evictions, or a
  cluster of three workers would not replace the tasks of two.
- **A change counter that starts at zero is unsafe** for a key that is removed and enrolled again: its old, higher counter
  would vouch that newer stops had been acted on. The counter is at least the block height.
- **An order could outgrow the message limit**, since a worker may hold thousands of distinct specs. Spec bytes are a third
  resource that the scheduler reserves.

## What the property tests found

- A global service whose task did not fit on a worker was not retried after a deploy shrank its reservation: only a change of
  the worker woke the slot. Found within 17 random histories.
- The summary called the fleet settled while a progress deadline was due but had not fired. Found after 229 to 577 histories,
  some of which run under a tiny budget, with which small services span blocks as large ones do.

After both fixes, 12,000 histories passed the invariant and convergence checks, and 600 the comparison with a twin that is
restored from snapshots and runs every operation on a fork.
