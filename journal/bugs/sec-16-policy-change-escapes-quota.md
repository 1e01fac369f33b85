# SEC-16: a change of the update policy took second tasks out of the quota

Found by an independent tester of the operator's tools (a model).

**How it showed.** During a start-first update whose tasks never became ready, a deployer changed the order or lowered the parallelism. It then held
1,100 MiB under a quota of 800 MiB.

**Cause.** The fix of [SEC-6](sec-6-quota-gaps.md) derived the number of second tasks from the current policies alone.

**Fix.** The usage counts at least the second tasks that exist. Held and lost tasks and those of moves do not count, so that a stop-first update or an administrator's
drain takes nothing from a team's quota. A rebalance can therefore exceed the quota by its disruption budget while it lasts.

**Test.** `TestQuotaCountsSecondTasksAfterAChangeOfTheUpdatePolicy`.
