# TEST-3: cluster tests used wall time without needing it, and tests of real processes still do (inherent)

**Found by** an independent reviewer (a model), after two of five runs of CI had failed.

**Cause.** `RunOnVirtualTime` used wall time under the race detector, and most other cluster tests called `testcluster.Start`. They ran beside the model checker and
the simulator, so a lack of CPU time expired the product's timeouts.

**Fix.** Virtual time never falls back. The cluster tests of the manager, the client, the export and the Byzantine behaviors use it, with the same workloads and
assertions. The remaining tests on wall time run in a [stage of their own](../test-stages.md).

**Test.** The same tests. The planted bugs that name them are still caught.

**Cost.** These tests use pipes instead of TCP, and cannot see CPU cost. The audit runs the Byzantine behaviors on real processes, and the floods measure CPU cost.

**What is inherent.** `testing/synctest` advances its clock only while every goroutine waits inside the process. A test of another process, of the kernel's network or
of a browser therefore has real timeouts, and fails if the machine withholds CPU time for that long.

**Independent check.** A second reader (a model) agrees. The timers of the kernel, the engine and the browser follow the machine's clock, and a test that replaces those programs no longer tests them.
[Testing](../../docs/internals/testing.md) states what that stage needs.
