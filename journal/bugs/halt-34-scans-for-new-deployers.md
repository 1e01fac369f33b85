# HALT-34: one command that added many deployers executed for 54 s

Found by a developer (a model), by measuring the operations that [HALT-28](halt-28-uncharged-work-on-stored-state.md) had left without a limit.
It was shown on the state machine alone, not on real processes.

**How it showed.** These are the CPU times of one dry run beside 99,000 services and 2,000 workers, one run each on a busy machine.

| operations | before | after |
| --- | --- | --- |
| 4,000 `operator.add` of deployers without a prefix | 54 s | 78 ms, rejected at the seventh |
| One of them beside 4,000 deployers and 10,000 updates that can roll back | 0.47 s | 0.47 s |
| 4,000 `operator.remove` of administrators, beside 1,000 join tokens | 0.46 s | 0.43 s |
| 4,000 `worker.add`, 2,000 `worker.remove`, 1,000 `join-token.create` or 1,000 `grant.update` | under 0.1 s | under 0.3 s |

**Cause.** From feature level 4, each new or updated deployer scans the services of its prefix for automatic rollbacks that exceed its bounds. Nothing counted that scan.

**Fix.** It has a scan cost, which limits a command, a proposal and a block.

**Tests.** `TestScansForChangedDeployersAreLimited` and `TestLevel3DoesNotLimitChangesOfDeployers`.

**Cost.** Beside 100,000 services, a command or a proposal holds six deployers without a prefix. New deployers, updates of operators, proposals and approvals
can be postponed to a later block, and wait for their signer's byte budget. A suspension or a direct removal does not.

**Limits.** The other operations of administrators still have no scan cost. Not measured: repeated `network.update` during a change of the address range,
and workers beside many fenced volumes or open proposals.
