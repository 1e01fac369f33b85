# LOSS-17: a salvage lacked acknowledged commands

**Found by** a review of the protocol, and reproduced on real processes by an independent tester of operations (a model).

**How it showed.** All four managers were killed under load, and two lost their journals. `backup create --without-quorum` exited with 0, and the restored
cluster lacked acknowledged secrets, in 2 of 3 runs.

**Cause.** The salvage took the second highest certificate of the managers. A manager sends a receipt before it stores the certificate, so after a crash the
last acknowledged blocks are only votes in the journals. A faulty manager, or one that lagged, could also make the second highest certificate old.

**Fix.** Each manager reports its highest certificate and its voted headers. The client selects the highest voted block, and two managers fetch, check and
execute it without voting ([the rules](../../docs/internals/recovery.md#salvage)). A salvage that cannot obtain a block fails instead of omitting it.

Not chosen: storing each certificate before its receipt costs a sync for each command, and a faulty manager would not do it. Relaying the blocks through the
client would work between managers that cannot connect, but needs paging and a second verifier of justifications.

**Forks.** If a faulty leader has signed a fork and the third follower's journal is lost, the survivors cannot tell which branch committed. The lost journal
held a vote for either, the leader may have completed that certificate for a client alone, and the survivors' disks are the same in both cases. The first fix
executed the branches in turn, so of two conflicting commands it silently rejected the second, which could be the acknowledged one. I first concluded that
this had no fix. The argument only shows that the managers cannot choose: the operators know which of their commands were acknowledged.

The managers now compare the merged state with each branch. If a command's outcome differs, or other commands precede it on one of its targets, the salvage
fails and names that command. `--branch MANAGER` then takes one branch alone. Executing the other branch after the chosen one was not chosen, because its
update of a service would overwrite the acknowledged one.

**Tests.** `TestSalvageHasTheAcknowledgedBlockThatOneJournalHolds`, `TestSalvageFailsUntilASecondManagerCanFetchTheVotedBlock` and
`TestRivalCommandsApplyOnceAfterTheFirstBranch` in `internal/manager`, `TestSalvageSelectsEveryBlockThatMayHaveCommitted` in `client`, and `salvage_test.go` in
`internal/consensus`. Conflicts: `TestMergeOfAForkFailsIfItContradictsABranch` and `TestSalvageOfAForkWithConflictingCommandsNeedsAChoice`.

**Cost.** `BackupRequest` and `BackupReply` have new fields. The file format is the same, but a salvage's state may be past its checkpoint. The managers of a
salvage must be able to reach each other, and while a journal is missing, a faulty manager can make the salvage fail until it is stopped.
After a fork with a conflict, the salvage needs an operator's decision.
