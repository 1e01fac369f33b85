# TOOL-22: workers refused a succession without a message

**Found by:** an independent tester of the operator's tools (a model).

**How it showed:** The administrator who restored a backup had been removed after it. `manager endorse` called the succession complete, no worker moved, and no
log said why.

**Cause:** The refusal is intended, but the agent discarded its error.

**Fix:** The agent logs the refusal with its cause and remedy, and the manual states the condition.

**Test:** `TestRevokedAdministratorSignsNoSuccession` checks the error.

**Cost and limits:** `manager endorse` reads no cluster state, so it still counts that signature.
