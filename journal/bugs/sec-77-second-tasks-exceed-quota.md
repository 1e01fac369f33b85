# SEC-77: second tasks could exceed a quota

**Found by** the [workload histories](../workload-histories.md), in about one of 4,000.

**How it showed.** A key near its quota had more second tasks than that allows, in three ways:

1. A start-first rollout began a batch beside an earlier second task, such as that of a restart.
2. An eviction's replacements raised the key's usage above its quota, and an update that needed no more than that usage was admitted, although the replacements end long before the update does.
3. `task restart` was admitted at the quota while another replica was in a restart delay.

**Cause.** A service counted with the larger of its batch size and its existing second tasks, and nothing kept the two from adding up. The existing ones were inferred as tasks minus slots, so a slot without a task hid one.
A usage above the quota could stay there, whatever had raised it.

**Fix.** At level 6, a slot records that a task has started beside its predecessor, and a service counts those slots, except for moves and evictions. A rollout takes no further ready slot while they use up its batch and one
more task would exceed the quota. It can always take a slot that has a second task, so one that never becomes ready does not block its own replacement. A command cannot turn usage of second tasks above the quota into a batch or into replicas.

**Rejected design.** Counting the sum at admission would reject the update or rollback that repairs a broken release at the quota.

**Tests.** `TestBatchOfAStartFirstUpdateWaitsForAnEarlierSecondTask`, `TestSecondTasksOfStartFirstUpdatesStayWithinTheQuota`, `TestSecondTaskOfAnAdministratorAdmitsNoUpdateAboveTheQuota`,
`TestQuotaCountsASecondTaskBesideASlotWithoutATask` and `TestQuotaCountsASecondTaskThatHasExited`.

**Cost.** At the quota, an update beside a second task that keeps failing waits, and fails at its progress deadline. A service record grows by 16 bytes in memory. The quota does not cover the replacements of a drain or an eviction.

**A later finding.** The rollback of a constraint kept the held task of the update, although the predecessor was current again. After a drain, its replacement started as a second task that no quota had admitted.
A rollout now cancels such a hold. A seed in `TestWorkloadsThatHaveShownBugs` shows it.
