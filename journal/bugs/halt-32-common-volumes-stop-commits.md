# HALT-32: services that mount the same volumes stop all commits

Found by an independent tester of the core (a model).

**Trigger.** At level 4, 900 services mount the same 2 or 16 local volumes. They are scaled up while their worker is drained, and
that worker is then activated.

**Effect.** No command applied for 60 to 90 s, and workers lost their leases. The first scale-up had gaps of up to 15 s. This is a
regression that the fix of HALT-25 left: 0.3.0 has gaps of 0.3 s.

**Cause.** A profile showed that one check of a slot without a claim was quadratic: `mayMissCopy` listed all copies again for each other
writer. Several loops also ran checks without a budget: those over the waiters of a freed worker, over the global services of a changed
worker, and over the vacant slots of a blocked service. A check that placed nothing was not charged.

**Fix.** `transferCheck` lists the copies once. A turn costs at least the claims that its checks may have read. Outside a turn,
`reserveVolumeCheck` bounds the checks, and leaves the rest to the scan of waiters, which outlasts the block. The
scan's cursor also covers global slots.

**Cost.** Beyond the budget, a slot wakes some blocks later, and another task may take the freed capacity first. The tester's script now
shows gaps below 1 s, and needs about a minute to place 720 of the services.

**Not bounded.** The status updates of one block still cost a check for each prepared or started task. A blocked service checks all its vacant
slots that no volume restricts in one turn. Neither has been seen to stop commits.

**Tests.** `TestActivationWakesAllUsersOfCommonVolumesInBoundedBlocks` and the others in `volume_budget_test.go`, which count the work of each block.
