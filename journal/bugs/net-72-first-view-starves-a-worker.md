# NET-72: the worker that requested the first build of a large view got no view for a long time

Seen in `BenchmarkCommandsBesideSwarmViews` (by a model), before any release: one of 64 proxies with a view of 30,000 tasks had no view after 10 s.

**Trigger.** Many workers read views, and together use the managers' budget for builds.

**Effect.** One worker's requests time out for half a minute or more.

**Cause.** That worker paid for the whole first build, which takes 56 ms or more and serves all readers. Its share is 1/64 of 100 ms a second.

**Fix.** A worker pays at most 5 ms of a build. The rest counts against a share of the view itself, for which all of its readers wait. While they wait, the view gets their part of the budget.

**Test.** `TestFirstBuildOfASharedViewStarvesNoWorker`.

**Cost.** A worker whose requests cause long builds can now delay the other readers of the same networks. A large view with one reader has two shares.
