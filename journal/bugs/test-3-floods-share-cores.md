# TEST-3: the floods failed beside other packages' tests

**Found by** a model that repeated the tests of several packages at once on eight cores.

**How it showed.** `TestKeysCannotDelayHonestTraffic` failed in two runs of four. After a flood, a manager refused a paged read: "the manager is connected to fewer than two voting peers".

**Cause,** inferred from the test's log. Four managers and the flood's senders share one process, which uses four to six cores during a flood of clients. In the failed runs it got
0.6 to 2.4, and commands took up to 4.3 s. A manager counts a peer as unavailable after one second without a ping. `scripts/test` ran this package beside the simulator and the
model checker.

**Fix.** `scripts/test` runs the package alone. Its limits, workload and seed are unchanged.

**Test.** The same test. Alone on eight cores, commands took at most 135 ms during the floods of clients in two runs.

**Cost.** CI takes up to two minutes longer.

**What remains.** The test can still fail if other programs take most of the machine's CPU time.
