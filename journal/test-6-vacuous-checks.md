# TEST-6: some checks can pass without testing (open)

Found by a reviewer of the code (a model).

**Trigger.** The audit, the floods, and the slow-link and viewer tests.

**Effect.** They can pass without exercising their fault, and one planted bug survives.

**Cause.** Four behaviors never acted in the audit, the floods' limits grow with the machine's load, the slow-link test commits its spec before it
limits the links, and the viewer test cannot see CPU cost. No test catches the planted bug "policy: a follower forwards more than the leader accepts".

**Not fixed yet.** No fix was attempted.

**Test.** No script shows it: a gap in the tests, not a behavior of the programs.
