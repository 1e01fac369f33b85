# TASK-41: a volume name of one character was accepted

**Found by:** an independent tester (a model).

**How it showed:** The deploy applied, and every task failed.

**Cause:** The engine's local driver needs two characters, and the managers' rule for names only one.

**Fix:** From feature level 4, the managers reject such a deploy.

**Test:** `TestVolumeNameNeedsTwoCharacters`.

**Cost and limits:** A placeholder that expands to one character still fails only on the worker.
