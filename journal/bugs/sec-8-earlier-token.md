# SEC-8: an earlier token enrolled a removed worker again

**Found by:** an independent tester of the agent and its host (a model).

**How it showed:** A worker that was once restarted with a second token was removed, and joined again with its first.

**Cause:** The identity remembered only the last token.

**Fix:** It remembers all of them.

**Test:** `TestRemovedWorkerJoinsAgainOnlyWithAnUnusedToken`.

**Cost and limits:** `identity.json` has a new optional field. Tokens that an earlier release has forgotten count as unused.
