# HALT-126: most operations of administrators had no scan cost

Stated by its authors (models) as a limit in [HALT-34](halt-34-scans-for-new-deployers.md). It was shown on the state machine alone, not on real processes.

**How it showed.** `BenchmarkLongestOperations` repeats each operation 4,000 times: in one command, as one command each, and as dry runs. These are the longest of those three blocks,
in one run each on a busy machine. A block of 4,000 dry runs that read no stored state takes 0.1 to 0.3 s there.

| operation | beside | before | after |
| --- | --- | --- | --- |
| `replacement.cancel` | 10,000 reshared secrets | 147 s | 0.20 s |
| `operator.add` of a scaler with a prefix | 99,000 services | 41 s | 0.44 s |
| `worker.add` | 1,024 open proposals | 16 s | 0.07 s |
| `grant.update` | 510 permissions and 64 mounts | 7.8 s | 0.13 s |
| `replacement.complete` | 10,000 secrets | 3.7 s | 0.02 s |
| `worker.update` | 127 labels | 2.4 s | 0.18 s, and 1.6 s as one command |
| 400 `network.update` | 200,000 tasks during a change of the address range | 2.3 s | 0.03 s |
| `operator.remove`, `operator.suspend`, `cluster.approval-threshold` | 4,000 administrators and 1,000 join tokens | 1.0 s | 0.27 s |
| `service.logs` | | 0.79 s | 0.22 s |
| 2,000 `replacement.stage` | | 0.48 s | 0.03 s |

**Cause.** No budget counted those scans, copies and key checks, and one command is never divided between blocks.

**Fix.** There are four parts.

- From feature level 6, each such operation has a function that measures its scan cost. That limits a command and a block, and is charged to the signer's byte budget.
- A revocation must wait for no budget. It now reads two counters and an index of the join tokens by creator, at every level.
- At level 6, a `cluster.feature-level` that changes nothing no longer repeats the migrations, which read all workers and services.
- During a change of the address range, each worker that lost its last old task began a search at worker 0. The search now goes outwards from that worker, which bounds all searches together by N log N workers.

**Tests.** `TestOperationsOfAdministratorsAreLimitedInABlockAndWaitForTheByteBudget` and the others of `internal/state/operation_costs_test.go`.

**Cost.** Those commands can be postponed to a later block, and wait for their signer's byte budget. A command is rejected after about 500 new join tokens beside 1,000.
A join is charged 4 bytes for each change of an open proposal.

**Limits.** Below level 6 the operations stay without a limit, because their results are released. One operation is still never divided, so a `network.update` during a change of the range can read every task once.
A command of reshared secrets is charged but never rejected, because released clients send batches of a fixed size. The largest took 0.17 s.
So is one that updates workers. At first it was rejected, and an independent tester (a model) found that `node update --filter` then failed for 2,000 workers with 16 labels
(`TestRelabelingOfAFleetIsNotRejectedForItsCost`). The largest, 4,000 relabelings with 127 labels each, still executes for 1.6 s, after which its key waits for about 30 s. Half of that time rebuilds the index of unchanged labels.
