# SEC-77: the second tasks of start-first updates can exceed a quota (open)

**Found by** the [workload histories](../workload-histories.md), in about one of 4,000.

**How it shows.** A key near its quota has more second tasks than that allows, in two ways. An update supersedes a start-first rollout whose replacement is still starting, and begins its own batch beside that.
Or an eviction's replacements raise the key's usage above its quota, and an update that needs no more than that usage is admitted, although the replacements end long before the update does.

**Cause.** The usage of a service has the larger of its batch size and its existing second tasks, not their sum. A usage above the quota may stay there, whatever has raised it.

**What was considered.** The wait of [SEC-65](sec-65-stopping-tasks-exceed-quota.md) could count the earlier second tasks too. But such a task need never become ready, and the wait would keep the
rollout from replacing it. Nothing was tried in code.

**Test.** `TestSecondTasksOfStartFirstUpdatesStayWithinTheQuota` is expected to fail. It shows the second way.
