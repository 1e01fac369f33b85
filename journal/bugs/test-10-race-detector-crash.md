# TEST-10: the race detector crashed in a test of the client

**Found by** one run of `.ci/run` on a busy machine.

**How it showed.** SIGSEGV on the runtime's stack, while the bubble of `TestFollowedBacklogsOfEquallyFastWorkersAreMerged` ran its timers.

**Cause,** from reading the runtime of Go 1.26. All timers of a bubble share one context of the race detector. A goroutine that receives from a timer that is
already due runs it on its own thread, so two threads can use that context at once. `RunOnVirtualTime` avoids the same crash.

**Fix.** The client's tests with a fake cluster run on one thread. The race detector still compares their goroutines.

**Test.** None in the repository. A bubble in which eight goroutines each receive from `time.After(0)` 20,000 times crashed the race detector in three runs of three
on eight threads, and in none of three on one thread.

**What remains.** Other packages still have bubbles on several threads. An instrumented runtime showed timers that were already due in the tests of five: the dashboard,
the backfill, the replica, the transport and the worker. No test had more than 11 of them. Those of the dashboard, the replica and the transport passed 15,000 runs in total.
