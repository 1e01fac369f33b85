package main

import "slices"

var plantedBugs = slices.Concat(consensusBugs, leadershipBugs, resourceBugs, recoveryBugs, dataBugs, volumeBugs, outageBugs, jobBugs, workloadBugs, snapshotBugs, panicBugs, verificationBugs)

var verificationBugs = []plantedBug{
	// Certificates.
	{
		name: "two signatures certify a commit", file: "certificate/managers.go",
		original:    "signerCount == Quorum",
		replacement: "signerCount == 2",
		test:        "certificate TestCommitNeedsThreeDistinctSigners",
	},
	{
		name: "a repeated signer counts", file: "certificate/managers.go",
		original:    " || signed[signer] {",
		replacement: " {",
		test:        "certificate TestCommitNeedsThreeDistinctSigners",
	},
	{
		name: "a reconfiguration may name any manager set", file: "certificate/managers.go",
		original:    "hash != checkpoint.NextManagersHash",
		replacement: "hash != checkpoint.NextManagersHash && false",
		test:        "certificate TestEveryMutationOfACertificateIsRejected",
	},
	{
		name: "a checkpoint's ancestors are not checked", file: "certificate/receipt.go",
		original:    "parent.Hash() != checkpoint.ParentHash",
		replacement: "false",
		test:        "certificate TestEveryMutationOfACertificateIsRejected",
	},

	// Reads and leases at a manager.
	{
		name: "no read wait", file: "internal/manager/freshness/monitor.go",
		original:    "m.replica.WaitForReadBarrier(ctx)",
		replacement: "ctx.Err()",
		test:        "internal/manager TestReadWaitsForTheCommitOfTheLastVote",
	},
	{
		name: "no read wait for an assignment", file: "internal/manager/dispatcher/assignment_reads.go",
		original:    "_, err := d.config.Freshness.WaitForRead(ctx)",
		replacement: "err := ctx.Err()",
		test:        "internal/manager TestAssignmentReadWaitsForTheCommitOfTheLastVote",
	},
	{
		name: "no read wait for a share", file: "internal/manager/dispatcher/shares.go",
		original:    "_, err := d.config.Freshness.WaitForRead(ctx)",
		replacement: "err := ctx.Err()",
		test:        "internal/manager TestShareWaitsForTheCommitOfTheLastVote",
	},
	{
		name: "a pushed share ignores undecided votes", file: "internal/manager/statestore/store.go",
		original:    "states = append(states, executed.state)",
		replacement: "_ = executed",
		test:        "internal/manager TestShareIsNotPushedAfterAVoteToRemoveItsTask",
	},
	{
		name: "a lease needs no recent read wait", file: "internal/manager/freshness/monitor.go",
		original:    " || time.Since(*freshAt) > MaxLeaseStaleness",
		replacement: "",
		test:        "internal/manager TestLeaseNeedsARecentReadWait",
	},
	{
		name: "a lease is confirmed while the epoch ends", file: "internal/manager/freshness/monitor.go",
		original:    " && !status.EpochEnding",
		replacement: "",
		test:        "internal/manager TestVoteForAReconfigurationEndsLeasesAtOnce",
	},

	// Client.
	{
		name: "a receipt's Merkle path is not checked", file: "certificate/receipt.go",
		original:    "receipt.GetPath()); err != nil",
		replacement: "receipt.GetPath()); err != nil && false",
		test:        "client TestForgedReceiptsResolveNothing",
	},
	{
		name: "a receipt's signatures are not checked", file: "client/receipts.go",
		original:    "checkpoint, err := managers.VerifyCheckpointProof(proof)",
		replacement: "_, checkpoint := managers, claimed",
		test:        "client TestForgedReceiptsResolveNothing",
	},
	{
		name: "two replies fix the height of a read", file: "client/page.go",
		original:    "countTrue(replied) >= certificate.Quorum",
		replacement: "countTrue(replied) >= 2",
		test:        "client TestReadWithTwoManagersIsRefused",
	},
	{
		name: "two equal digests of any height complete a read", file: "client/page.go",
		original:    "countTrue(equal) >= certificate.Quorum",
		replacement: "countTrue(equal) >= 2",
		test:        "client TestFaultyAndLaggingManagersCannotDetermineARead",
	},
	{
		name: "one digest completes a read", file: "client/page.go",
		original:    "range r.digests[:index] {",
		replacement: "range r.digests[:index+1] {",
		test:        "client TestForgedResultOfTheOnlyCurrentManagerIsRefused",
	},

	// Worker.
	{
		name: "no lease", file: "internal/worker/guard/guard.go",
		original:    "GetAge(instant, now) < streampb.LeaseDuration {",
		replacement: "GetAge(instant, now) < streampb.LeaseDuration || !instant.IsZero() {",
		test:        "internal/worker TestCutOffWorkerKeepsItsTasksAndRefusesAssignmentUpdates",
	},
	{
		name: "a renewed lease authorizes a superseded assignment update", file: "internal/worker/guard/guard.go",
		original:    "counter <= g.assignment.GetChangeCounter()",
		replacement: "counter <= counter+1",
		test:        "internal/worker TestSupersededAssignmentUpdateIsNotRunUnderARenewedLease",
	},
	{
		name: "two managers grant a lease", file: "internal/worker/guard/guard.go",
		original:    "recentCount >= certificate.Quorum",
		replacement: "recentCount >= 2",
		test:        "internal/worker TestAssignmentUpdateWaitsForLease",
	},
	{
		name: "no read after a lapsed lease", file: "internal/worker/guard/guard.go",
		original:    "\t\tg.hasRead = false\n",
		replacement: "",
		test:        "internal/worker TestReturningWorkerNeverStartsTaskThatWasAddedAndRemoved",
	},
	{
		name: "no height check", file: "internal/worker/guard/guard.go",
		original:    "isOlder := updatePosition.IsBefore(g.mark)",
		replacement: "isOlder := false",
		test:        "internal/worker TestRestartedAgentNeverActsOnOlderState",
	},
	{
		name: "an assignment update's signatures are not checked", file: "internal/worker/guard/guard.go",
		original:    "g.managers.VerifyCommit(update.Certificate); err != nil",
		replacement: "g.managers.VerifyCommit(update.Certificate); err != nil && false",
		test:        "internal/worker TestWorkerRefusesForgedAssignmentUpdates",
	},
	{
		name: "an assignment update's Merkle path is not checked", file: "internal/worker/guard/guard.go",
		original:    "update.Path); err != nil",
		replacement: "update.Path); err != nil && false",
		test:        "internal/worker TestWorkerRefusesForgedAssignmentUpdates",
	},
	{
		name: "another worker's assignment is accepted", file: "internal/worker/guard/guard.go",
		original:    "!bytes.Equal(assignment.WorkerKey, g.workerKey[:])",
		replacement: "!bytes.Equal(assignment.WorkerKey, assignment.WorkerKey)",
		test:        "internal/worker TestWorkerRefusesForgedAssignmentUpdates",
	},

	// Commands.
	{
		name: "a command's signature is not checked", file: "internal/manager/payload.go",
		original:    "m.verifyCommands(unverified)",
		replacement: "m.verifyCommands(unverified[:0])",
		test:        "internal/manager TestPayloadValidityDoesNotDependOnThePool",
	},
	{
		name: "a sequence gap executes", file: "internal/state/session.go",
		original:    " || body.Sequence != session.GetExecutedSequence()+1",
		replacement: "",
		test:        "internal/state TestLeaderCannotReorderOrRepeatCommands",
	},
	{
		name: "a failed command applies in part", file: "internal/state/execute.go",
		original:    "trial := s.fork()",
		replacement: "trial := s",
		test:        "internal/state TestOperationsOfACommandApplyAtomically",
	},
	{
		name: "map iteration order reaches the state", file: "internal/state/execute.go",
		original:    "next.header.Height = block.Height",
		replacement: "next.header.Height = block.Height\n\tfor offset := range map[int64]bool{0: true, 1: true} {\n\t\tnext.header.TimeMs += offset\n\t\tbreak\n\t}",
		test:        "internal/manager TestStateMachineUnderRandomSchedules",
	},
	{
		name: "versions share the end of a list", file: "internal/state/table/buffer.go",
		original:    "!extended[length].isClaimed.CompareAndSwap(false, true)",
		replacement: "false",
		test:        "internal/state/table TestSiblingVersionsOfATailKeepTheirOwnItems",
	},
	{
		name: "versions share the unsteady slots of a page", file: "internal/state/table/split_array.go",
		original:    "clone.full = new(*p.full)",
		replacement: "clone.full = p.full",
		test:        "internal/state/table TestSplitArrayAgreesWithAMapAndLeavesOtherVersionsIntact",
	},
	{
		name: "versions share the status of an evicted worker", file: "internal/state/store/worker.go",
		original:    "\tw.workerDetails = new(*w.workerDetails)\n\tw.Evicted = true",
		replacement: "\tw.Evicted = true",
		test:        "internal/state FuzzDiscardedBranchesChangeNoVersion",
	},
	{
		name: "a snapshot restores no results index", file: "internal/state/session.go",
		original:    "s.addUsage(key, s.indexResult(key, result))",
		replacement: "_ = result",
		test:        "internal/state TestStateFromASnapshotContinuesIdentically",
	},

	// Reports, secrets and membership.
	{
		name: "one witness confirms a start", file: "internal/state/status_updates.go",
		original:    "claims.getWitnessedFlags()",
		replacement: "claims.getWitnessedFlags() | (claims[0].flags|claims[1].flags|claims[2].flags|claims[3].flags)&claimStarted",
		test:        "internal/state TestStatusUpdateNeedsTwoWitnesses",
	},
	{
		name: "one witness confirms a failed health check", file: "internal/state/status_updates.go",
		original:    "claims.getWitnessedFlags()",
		replacement: "claims.getWitnessedFlags() | (claims[0].flags|claims[1].flags|claims[2].flags|claims[3].flags)&claimFailing",
		test:        "internal/state TestFailingTaskIsNoEndpointOnceTwoWitnessesAgree",
	},
	{
		name: "one witness confirms an exit", file: "internal/state/status_updates.go",
		original:    "range claims[index+1:]",
		replacement: "range claims[index:]",
		test:        "internal/state TestStatusUpdateNeedsTwoWitnesses",
	},
	{
		name: "the highest clock is the cluster time", file: "internal/state/witness.go",
		original:    "min(highest, reporter.ClockMs)",
		replacement: "reporter.ClockMs",
		test:        "internal/state TestOneManagerCannotMoveClusterTime",
	},
	{
		name: "two claims make a worker unresponsive", file: "internal/state/witness.go",
		original:    "listClaimedWorkers(unresponsiveLists, certificate.Quorum)",
		replacement: "listClaimedWorkers(unresponsiveLists, 2)",
		test:        "internal/state TestUnresponsiveWorkerNeedsThreeRenewedClaims",
	},
	{
		name: "two renewed claims evict a worker", file: "internal/state/witness.go",
		original:    "renewalCount >= certificate.Quorum",
		replacement: "renewalCount >= 2",
		test:        "internal/state TestUnresponsiveWorkerNeedsThreeRenewedClaims",
	},
	{
		name: "a replayed report counts", file: "internal/state/witness.go",
		original:    " || body.GetSequence() <= c.witnesses.getSequence(report.Signer)",
		replacement: "",
		test:        "internal/state TestReportWithAnOldSequenceNumberIsIgnored",
	},
	{
		name: "no grace period after a manager's outage", file: "internal/manager/witness/liveness.go",
		original:    "graceAge := now.Sub(w.graceStartedAt)",
		replacement: "graceAge := time.Hour",
		test:        "internal/manager/witness TestHeartbeatTimeoutIsReportedOnlyAfterTheManagersOwnGracePeriod",
	},
	{
		name: "a share is opened without a task", file: "internal/state/secrets.go",
		original:    " || !s.Fleet().WorkerUsesSecret(workerIndex, name, version, stored.Versions[index].Digest)",
		replacement: "",
		test:        "internal/manager TestShareIsRefusedOnceTheTaskIsRemoved",
	},
	{
		name: "a dealer's share need not be collinear", file: "internal/secret/dealing.go",
		original:    "return nil, errNotCollinear",
		replacement: "_ = errNotCollinear",
		test:        "internal/secret TestNoFalseDealingIsAccepted",
	},
	{
		name: "a subshare need not match its points", file: "internal/secret/dealing.go",
		original:    "!secretsharing.Verify(threshold, subshare, secretsharing.SecretCommitment{sharePoint, slopePoint})",
		replacement: "false",
		test:        "internal/secret TestNoFalseDealingIsAccepted",
	},
	{
		name: "a key offer needs no signature", file: "internal/state/membership.go",
		original:    "offers[0]); err != nil",
		replacement: "offers[0]); err != nil && false",
		test:        "internal/state TestSubstitutedNextKeysAreRefused",
	},

	// Authority.
	{
		name: "a produced spec may have any name", file: "internal/state/admission.go",
		original:    "a.signer.checkSpecNames(produced), ",
		replacement: "",
		test:        "internal/state TestNoOperationProducesASpecBeyondThePrefix",
	},
	{
		name: "an automatic rollback restores any name", file: "internal/state/admission.go",
		original:    "a.state.orchestrator.DiscardFallback(current.Name)",
		replacement: "",
		test:        "internal/state TestAutomaticRollbackRestoresNothingBeyondADeployersPrefix",
	},

	// Feature levels and sessions.
	{
		name: "level 1 knows later fields", file: "internal/state/level_schema.go",
		original:    "level >= c.schemaLevel",
		replacement: "c.Body != nil",
		test:        "internal/state TestEachLevelTreatsEveryLaterFieldAsUnknown",
	},
	{
		name: "level 2 evicts no result", file: "internal/state/seal.go",
		original:    "effects.EvictedResults = c.sessions.evictResults()",
		replacement: "",
		test:        "internal/state TestExitedClientsDoNotLockTheirKeyOut",
	},
}
