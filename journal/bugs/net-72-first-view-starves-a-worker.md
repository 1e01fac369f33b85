# NET-72: the worker that requested the first build of a large view then waited for its share for a long time

Seen in `BenchmarkCommandsBesideSwarmViews` (by a model), before any release: one of 64 proxies with a view of 30,000 tasks had no view after 10 s.

**Trigger.** Many workers read views, and together use the managers' budget for builds.

**Effect.** One worker's requests time out for half a minute or more.

**Cause.** That worker paid for the whole first build, which takes 56 ms or more and serves all readers. Its share is 1/64 of 100 ms a second.

**Fix.** The first build for a set of networks counts against a share of the view itself, for which nobody waits. While that share is unpaid, the worker pays for a further first build.

**What failed.** Commit 33b1cf41 charged the view all of any build beyond 5 ms, and made its readers wait for that. In one run on an overloaded machine, 7 of 64 proxies then had no view after 10 s.

**Test.** `TestFirstBuildOfASharedViewStarvesNoWorker`, `TestWorkersPayForRepeatedFirstBuilds`.

**Cost.** None. Builds are charged by elapsed time, so views still become older on a manager that lacks CPU time.

**Not shown.** The benchmark does not confirm the fix. At a load average of over 100 on 32 processors, the oldest view after each of three phases of 10 s was 7, 10 and 8 s old with it, and 6, 9 and 8 s without it.
The builds then exceed the budget anyway. It has not been run on an idle machine.
