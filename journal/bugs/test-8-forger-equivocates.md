# TEST-8: the takeover test's attacker equivocated by accident

**Found by** CI.

**How it showed.** `TestStolenManagerFailsAtEachItemOfP6` timed out in about 1 of 50 runs of a subtest that forges two blocks: no honest manager rejected the second.

**Cause.** The test rewrites one block of a view, and must hide the true one. It showed the true header in fetched blocks, in the closing vote of a later
justification, and in evidence that the stolen manager's own replica sent. The honest managers then held proof, and rightly never let that manager lead
again. By reading, the test could also forge a block that one peer already had, or forge it twice with different payloads.

**Fix.** The test's forger closes all five paths. The attacks, assertions and timeouts are unchanged.

**Test.** `TestForgerSendsOneBlockForEachHeight`. The subtest "issue a command" then passed 1,600 runs of 1,600 on a busy machine.

**Cost.** None.
