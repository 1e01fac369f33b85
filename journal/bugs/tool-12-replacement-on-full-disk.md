# TOOL-12: a manager's replacement took down a worker with a full disk

**Found by:** an independent tester of the agent and its host (a model).

**How it showed:** The worker lost its lease, and its pinned task was shown as lost.

**Cause:** The agent dialed no manager of the new set until it had stored that set.

**Fix:** It still tries that first, but after an error it goes on, and retries every second. Waiting protected nothing: a restart before the write
trusts the old set either way. Reserving space would not have helped a read-only disk.

**Test:** `TestWorkerFollowsAReplacementThatItCannotStoreYet`.

**Cost and limits:** A worker that restarts before the write has to learn the new set again.
