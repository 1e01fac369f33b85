# LOSS-26: a damaged event segment passes the check before a wipe

Found by an independent tester of the operator's tools (a model).

**Trigger.** An event segment is damaged on the one manager that is not wiped.

**Effect.** It is not counted as missing, and its events are lost.

**Cause.** `internal/manager/archive` checks only the names of the segments at a start. `readFile` removes a damaged file when it reads it.

**Fix.** A manager verifies every checksum of its segments at its start, and again in the background. It removes a damaged file, and copies it from a peer.
The metric counts unreadable files, and all segments until the first pass has ended. It is now computed when it is read: it used to be 0 for the first
30 s of a manager, whatever the archive lacked.

**Test.** `TestDamagedSegmentThatNobodyReadsCountsAsMissing`.

**Cost and limit.** Each start reads the archive once, up to 4.5 GiB, without delaying votes. Later passes read four segments a second, 10 minutes apart.
Damage after the last pass is like damage after the wipe: it hits the only copy.
