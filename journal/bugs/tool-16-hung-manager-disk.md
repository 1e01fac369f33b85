# TOOL-16: A manager with a hung disk stayed ready and `voting`

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** With its file system frozen for 330 s, a manager cast no vote, but `/readyz` returned 200 and `status` showed it as `voting`. The checks of a
rolling upgrade passed, and stopping another manager stopped all commits. The remaining three still said that they were ready.

**Cause.** A vote leaves only after the journal's sync, but neither the phase nor the readiness looked at the age of that write. The manager followed
the commits from memory.

**Fix.** The new phase `stalled` begins when a write of the journal is 10 s old, or when one of the log is that old and its backlog has paused the core.
The manager is then not ready, `status` shows the directory, and its pings say that it does not vote, so its peers no longer count it towards their own
readiness. The phase ends with the write.

**Test.** `TestManagerWhoseVotesWaitForAHungDiskIsNotVoting`.

**Cost.** A stalled manager serves no reads. `ManagerStatus.phase`, which is text, has a new value.
