# TASK-18: a hung engine hid a dead container

**Found by:** an independent tester of containers (a model).

**How it showed:** With dockerd stopped by a signal, a container whose process had died showed `1/1` for over 80 s.

**Cause:** The wait for the exit and the inspections had no deadline, so the check of the process was never reached.

**Fix:** These requests end when the engine's pings have failed for the engine timeout. The PID also comes from the gate, so it is known from the
start.

**Test:** `TestHungEngineDoesNotHideAnExit`.

**Cost and limits:** A ping of a hung engine takes 10 s to fail, so the replacement came after 49 s in the reproduction, against 36 s for an engine
that has exited.
