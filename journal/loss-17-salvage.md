# LOSS-17: a salvage lacked acknowledged commands

**Found by** a review of the protocol, and reproduced on real processes by an independent tester of operations (a model).

**How it showed.** All four managers were killed under load, and two lost their journals. `backup create --without-quorum` exited with 0, and the restored
cluster lacked acknowledged secrets, in 2 of 3 runs.

**Cause.** The salvage took the second highest certificate of the managers. A manager sends a receipt before it stores the certificate, so after a crash the
last acknowledged blocks are only votes in the journals. A faulty manager, or one that lagged, could also make the second highest certificate old.

**Fix.** Each manager reports its highest certificate and its voted headers. The client selects the highest voted block, and two managers fetch, check and
execute it without voting ([the rules](../docs/internals/recovery.md#salvage)). A salvage that cannot obtain a block fails instead of omitting it.

Not chosen: storing each certificate before its receipt costs a sync for each command, and a faulty manager would not do it. Relaying the blocks through the
client would work between managers that cannot connect, but needs paging and a second verifier of justifications.

**What remains.** If a faulty leader has signed a fork and the third follower's journal is lost, the survivors cannot tell which branch committed. The salvage
then has the commands of both. If two of them conflict, the second is rejected, although it may be the acknowledged one.

**Tests.** `TestSalvageHasTheAcknowledgedBlockThatOneJournalHolds`, `TestSalvageFailsUntilASecondManagerCanFetchTheVotedBlock` and
`TestRivalCommandsApplyOnceAfterTheFirstBranch` in `internal/manager`, `TestSalvageSelectsEveryBlockThatMayHaveCommitted` in `client`, and `salvage_test.go` in
`internal/consensus`.

**Cost.** `BackupRequest` and `BackupReply` have new fields. The file format is the same, but a salvage's state may be past its checkpoint. The managers of a
salvage must be able to reach each other, and while a journal is missing, a faulty manager can make the salvage fail until it is stopped.

**Why the rest has no fix.** Each surviving follower has voted for one branch. The lost journal held a vote for either, and the faulty leader may have
completed that certificate for a client alone. The survivors' disks are the same in both cases, and no state has the results of both conflicting commands.
Only that client's receipt could decide, and a salvage takes none. `TestSalvageOfAForkKeepsTheAcknowledgedOfTwoConflictingCommands` is expected to fail.
