# TASK-51: an agent on a copied directory killed the original's containers

**Found by:** an independent tester of recent fixes (a model), as a lead. A developer (a model) reproduced it on a real cluster.

**How it showed:** The copy ran in the same PID namespace, with another engine. The original's task failed with `exit status 137`.

**Cause:** The copied markers named containers that this engine lacked. The driver took their processes for ones that its engine had lost, and killed them.
A wrong `$DOCKER_HOST` has the same effect.

**Fix:** The driver does not open while a recorded container that the engine does not list has a process. The error names the process and the remedies.

**Test:** `TestCopyWithAnotherEngineDoesNotKillTheOriginalContainers`.

**Cost:** If the engine loses a process and its container is then removed while no agent runs, someone must end that process before the agent starts.
