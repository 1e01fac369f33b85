# LOSS-25: a rename without `--prune` can start on an empty volume (partly fixed)

Found by a developer (a model), by reading the code.

**Trigger.** A service with a local volume is renamed without `--prune`.

**Effect.** The new one can start on an empty volume on another worker.

**Cause.** Two running services that both write a named local volume are not drawn to one worker. Joining them would put two databases on one
directory.

**Fix.** A slot without a copy waits while another service with its image and command writes the volume. `TestRenameWithoutRemovalWaitsForTheOldService` shows it.

**Cost.** A deliberate second service needs a constraint or a move.

**Still open.** With another image or command, or a shared volume, the commands equal those that add a second user: `TestRenameWithAnotherProgramAndWithoutRemoval`.
