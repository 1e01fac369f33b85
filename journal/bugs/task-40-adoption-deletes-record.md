# TASK-40: a starting agent deleted the task records that it was writing

**Found by:** an independent tester of the operator's tools (a model).

**How it showed:** Restarts of an agent logged `cannot store the record of a task`.

**Cause:** The removal of orphaned markers took the temporary file of a concurrent write for one.

**Fix:** It keeps the temporary files of known containers.

**Test:** `TestAdoptionKeepsARecordThatIsBeingWritten`.

**Cost and limits:** A temporary file that a crash has left stays until the first start after its container's removal.
