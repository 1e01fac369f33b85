# HALT-18: Two releases charged a command with fields of a later level differently

**Found by** an independent tester of the core (a model).

**Symptom.** At level 2, one rejected command of 40 `MoveTask` operations stopped all commits of two managers of 0.2.0 and two of 0.3.0. If 0.2.0 had
logged it, 0.3.0 exited with "this build replays the log differently".

**Cause.** `GetChargedBytes` used `Command.FieldCount`, the count of the newest level that the release knows. The earlier release counts an unknown
field as one, so the hashed table `byteUsages` differed. The class of a command and the validity of a block used the same number. Each command field of
level 4 would have repeated this at level 3.

**Fix.** `DecodeCommand` keeps the count of every level, and `GetChargedBytes` is a method of the state that uses the count of the cluster's level.
At level 3 that is the charge of 0.3.0. At level 2 the two released charges disagree.

A log that 0.3.0 wrote at level 2 must open too, and it does not name its writer. If the replay diverges after a block for which the two charges
differ, the manager replays again with each charge up to that block. The certificates decide, so no wrong state can be accepted.

**Live blocks.** A vote has one state hash, so this release cannot agree with both. The first fix always followed 0.2.0, and a cluster with two managers of
0.3.0 still stopped. But an upgrade starts from only one of them, and each manager's report in the state has the newest level of its release. The charge is now
that of 0.3.0 while at least two managers report level 3 or [an upgrade from it](tool-25-return-to-the-third-release.md), and fewer report level 2.
It depends on the state alone, so a manager that starts from a snapshot agrees. A faulty manager's
false level cannot outvote two honest reports.

**Rejected.** Keeping the charge of 0.3.0 after such a replay: managers that start from a later snapshot would disagree with the others. Leaving
such commands out of blocks: a leader of an earlier release still proposes them, and the client would get no rejection.

**Tests.** `TestEachLevelChargesALaterFieldAsOneUnknownField` covers every later field at every level. `TestFieldCountOfEachLevelEqualsThatOfItsDecoding` and
`TestReplayAtLevel2FindsTheChargeOfEachBlock` cover the counts and the replay, and `TestLiveBlockAtLevel2HasTheStateHashOfTheOtherManagers` the live blocks.

**Cost.** The log is replayed once more for each such block of 0.3.0 in it. A malformed command is decoded once more for each earlier level.

**Again, before release 0.5.0.** The comparison with 0.4.0 found a command at level 4 with a malformed field of level 5. The charge for its scan cost was decided on a decoding
with all fields, which had lost its preconditions, so the two releases differed by one byte. It now uses the fields of the cluster's level
(`TestLaterFieldDoesNotChangeTheChargeForScanCost`).
