# TEST-10: the race detector crashed in a test of the client

**Found by** one run of `.ci/run` on a busy machine.

**How it showed.** SIGSEGV on the runtime's stack, while the bubble of `TestFollowedBacklogsOfEquallyFastWorkersAreMerged` ran its timers.

**Cause,** from reading the runtime of Go 1.26. All timers of a bubble share one context of the race detector. A goroutine that receives from a timer that is
already due runs it on its own thread, so two threads can use that context at once. `RunOnVirtualTime` avoids the same crash.

**Fix.** The client's tests with a fake cluster run on one thread. The race detector still compares their goroutines.

**Test.** None: a small program with such timers did not reproduce the crash. Other packages still have bubbles on several threads.
