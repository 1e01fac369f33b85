# LOSS-132: `service logs` joined old and new lines over a gap, without a warning

**Found by** an independent tester of the clients (a model).

**How it showed.** Someone read a log, the engine rotated it, and someone read it again. 59,000 lines were missing in its middle, and the exit code was 0.

**Cause.** The agent noticed that the engine had discarded the last copied message, but appended the newer ones at the next offset. A reader sees a gap only in
the offsets.

**Fix.** The agent writes a line without a timestamp that marks the gap, and the client reports that line as missing output. Discarding the earlier lines
instead would have lost their only copy.

**Tests.** `TestEachLineIsCopiedOnceAcrossAStepOfTheClock` in `internal/worker/driver/docker`, and `TestGapLineOfAWorkerIsAnErrorInItsPlace` in `client`.

**Cost.** A client of release 0.5.0 prints that line. A rotation exactly after the last copied message is reported although nothing is missing.
