# HALT-116: a replaced manager's concentrators kept the workers from its successor

Found by an independent tester with a faulty node (a model), in release 0.5.0.

**Trigger.** A manager's site fails with its concentrators, and the manager is replaced.

**Effect.** The new manager had no worker for up to 80 s, so one more fault ended all leases.

**Cause.** A worker kept the list of concentrators of a manager's index across epochs, and dialed each for 5 s.

**Fix.** It forgets the list when the address at that index changes. For a successor at the same address, the search of HALT-114 bounds the delay to 2 s.

**Test.** `TestWorkerForgetsTheConcentratorsOfAReplacedManager`.
