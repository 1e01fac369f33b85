# TOOL-13: an interrupted join lost the enrolment

**Found by:** an independent tester of the agent and its host (a model).

**How it showed:** After a join whose response was lost, the capacity was never detected again. After `node rm`, a new token was refused, and counted
as used.

**Cause:** The token and the enrolment were stored only after the response, and a removed key of an incomplete join was kept.

**Fix:** Both are stored with the new key, before the command. A removed key is replaced if the token is unused.

**Test:** `TestInterruptedJoinKeepsItsEnrolmentAndAcceptsANewToken`.

**Cost and limits:** None.
