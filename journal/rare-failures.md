# Four failures that were each seen once or twice

All had appeared on an overloaded machine. None of the reproductions below needs load.

## "P6 move without cause"

The lab reported this three times, twice beside a faulty manager. One later report, at a load average of 800, named its cause: a worker's change of
condition. The message had printed only the kind of a cause, and now names the command or the worker.

**Wrong guess:** that late status updates form a chain of drains and updates that the checker does not expect. `TestEveryStopOfTheOrchestratorHasACause`
gives the checker the blocks of the real orchestrator, with arbitrary delays of the updates. Commands alone, evictions and crashes passed 40,000 histories each.
Only lost leases failed, and reading that path found a second fault.

| fault | reproduction | fix |
| --- | --- | --- |
| A stop for a missing lease bore the cause of a command for that worker in the same block, such as an activation. | That test, after 1,812 histories | The stop always names the worker's condition. |
| While one honest manager was down, a faulty one could exclude any worker from placement, by withholding its heartbeat replies. It could thus send every new task, with its secrets, to a worker of its choice. | `generate --preset small --duration 25s --fault byzantine:manager:1:drop-status@1s --fault pause:manager:3@4s+14s` gave at least 10 violations, and now none. | A missing lease counts only if the managers that the worker misses have recent reports, as for evictions. |

The exclusion had been left without that guard because it "moves nothing". Placement is part of P6 too, and a later change made it move unstarted tasks.
The price is a double fault: while one manager is down, a worker that misses a second one gets tasks that it cannot start until either returns.

The rule of the checker was right, and is unchanged. It still reports a worker that really lacks a lease for 3 s because the machine starves it or a
manager, since the trace has no such fault. We did not keep the histories of the first three reports, so we cannot say which of the three causes each had.

`scripts/measure` discarded every violation of this rule in its `cli` scenario, whose commands are not in the trace. That would have hidden both faults,
and any eviction that was over before the final read. Stops by unknown commands now have a rule of their own.

## "slots by phase do not add up"

This is a check of the orchestrator's property test, not of real processes, and the check was wrong. Commit 8fe4a45 made a scale-down
keep a rollout's canary beside the replicas. If the canary fits on no worker, the service settles with one slot more, which the check allowed only from cfcb4fc on.

The ordinary generator rarely gets there, and several minutes of it on three commits found nothing. With a random subset of the operations for each history,
one or two services and 4 to 24 blocks, the parent of cfcb4fc failed after 1,995 histories with exactly that state. cfcb4fc and two later commits passed 100,000 each.
`TestPendingCanaryCountsBesideTheReplicasAfterAScaleDown` now builds it directly.

## `TestNewestOutputIsRetained/docker`

No output was lost: the engine still had it, and the copy before a removal has 2 minutes. But a read cancelled its copy after 3 s, and returned an error.
The client's timeout for a relay is 3 s too, so a user saw a failure of all four relays. The next read started again up to 1 s before the last copied line,
so a burst that the engine could not deliver in 3 s was never read.

The copy now continues in the background, and the worker replies after 1 s that the output is pending. The client repeats its request for up to a minute.
Returning the part that has been copied was rejected: `--tail` would show lines from the middle. The test pauses the engine with `SIGSTOP`.

## Four tests that failed in one run with a slow disk

| test | cause | change |
| --- | --- | --- |
| `TestStolenManagerFailsAtEachItemOfP6` | The stolen manager sent a second block before its view ended. That named the true parent, so the peers held evidence for good and never executed its next forgery. Ten copies on three cores hung in 7 of 10 runs. | It forges one block in a view and hides the rest: 0 of 10. The lab's `invalid-block` does the same. |
| `TestEveryAttackIsTriedAndFails` | Inferred: the attack `slow` got the faulty manager excluded just after the next attack had found it leading, so it never had its turn. | An attack that needs the leader always restarts the managers first. |
| `TestFocusStaysDuringRollout` | The rollout ended between two updates of the page. | The first rollout waits until the page has shown it. |
| `TestLargeSecretsDoNotTravelBetweenManagers` | Not reproduced in ten runs on four cores. Its managers took 1.5 s each to start, and a stalled manager fetches whole blocks. | It no longer runs beside the package's other tests. Its limit is unchanged. |

## Tests that failed only in the whole suite

- Nine private engines did not start within a minute, all at the same step. The likely cause is that unmounting an overlay syncs the file system below it,
  which other tests kept busy. The engines' storage is on a tmpfs now, and the failure has not returned. Benchmarks keep the disk.
- `RunOnVirtualTime` uses the real clock under the race detector. A test that counts missed deadlines must therefore run without it, and so must the two
  attacks whose leader signs megabytes during its term.
