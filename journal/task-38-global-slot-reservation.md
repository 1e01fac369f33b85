# TASK-38: a global or renamed database loses its memory to a pending replica (open)

Found by an independent tester of the volumes (a model).

**Cause.** Only the exit of a replicated task reserves resources. No fix was attempted.

**Test.** `TestGlobalSlotKeepsItsMemoryInTheRestartDelay` is expected to fail.
