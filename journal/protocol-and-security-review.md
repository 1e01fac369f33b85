# Review of the protocol and of security

A model that had written none of the code read `certificate`, `api`, `client` and, under `internal`, `consensus`, `replica`,
`manager`, `state`, `link`, `transport`, `storage`, `keystore`, `secret`, `tasklog`, `gateway`, `localhttp` and the worker's agent,
against `docs/internals/protocol.md` and `docs/security.md`. Of the scheduler it read the operations and queries, and not placement or
rollouts. Of the process driver it read only the secret files, and of the dashboard only the server.

The question was what one lying manager, or one key of any role, can make the honest managers do. Reading found no execution
that breaks P1 to P4 while the key directories are intact. It found two that stop commits (P5), one double vote after a rollback,
and many ways to exhaust a manager. Nearly all lie where one package bounds encoded bytes and another pays for something else.

## Fixed

Each test failed before its fix, except those marked †, which test a part that the fix added. Sizes with "about" are calculated
from the limits, and times are measured on the shared 32-core machine.

| # | who | finding | fix | test |
| --- | --- | --- | --- | --- |
| 1 | liar | A signed report padded with unknown fields passed as gossip. Every honest leader copied it, and its payload then exceeded the field limit: no honest block was valid. | Rebuild reports from their signed fields. A padded payload is invalid. | `TestPaddedReportDoesNotInvalidateAnHonestPayload`, `TestPaddedPayloadIsInvalid` |
| 2 | liar, any key | The same with a signed command, which stayed in the pool until its session expired. | `DecodeCommand` rebuilds it. | `TestPaddedCommandDoesNotInvalidateAnHonestPayload` |
| 3 | liar and a rollback | A peer's proof that the high-water mark was stale lived in memory. After a restart without that peer, the rejoining manager broke a tie in a view in which it had voted. | The mark stores the contradiction. | `TestExposedMarkStaysUnusableAfterARestart` |
| 4 | deployer | Each small deploy copied the service's large fallback revision into the block's writes: about 490 MB and 3.7 s for one command, on all four managers and on every replay. | Hash only its number: 28 ms. | `TestSmallDeployDoesNotLogALargeFallbackAgain` |
| 5 | deployer | 4,096 rollbacks of a 120 KB spec took 9 s. Secret writes multiplied in the same way by their consumers. | A budget for each command and each block: 45 ms. | `TestRollbacksOfLargeSpecsAreBoundedInACommandAndABlock`, `TestRollingOfConsumersIsBoundedInACommandAndABlock` |
| 6 | liar, any key | A command of 256 KiB decodes to about 9 MiB. The field limit held for each command, and not for a block, a message or the pool. Reports had none. | Count fields everywhere, and verify a message in batches. | `TestFieldsOfAPayloadAreBoundedTogether`†, `TestPoolChargesForDecodedFields`†, `TestForgedCommandStopsTheDecodingOfItsMessage`†, `TestReportFieldsAreCountedBeforeDecoding`† |
| 7 | any key | The exemption for a waiting session's next command let one key fill 510 MiB of the pool, and shut out all others. Four keys could do so within their quotas. | Bound the exemption and the sessions of a key, and reserve 16 KiB for every key. | `TestOneSignerCannotFillThePoolThroughWaitingSessions`, `TestFullPoolAdmitsASignerWithASmallBacklog`, `TestSessionsOfASignerAreBounded` |
| 8 | liar | A certificate with a huge checkpoint and many signatures was hashed once for each signature, uncharged. Signatures were charged only after a whole message, which a reconnection avoided. Evidence was not charged. The queue counted encoded bytes. | Refuse oversized statements, charge each signature at once, and charge fields. | `internal/replica/inbox_test.go` |
| 9 | liar | One catch-up request admitted endless responses, whose offers the event loop verified. Queued entries kept justifications. | Verify offers once for each request, and trim entries. | `TestForgedOffersCostOneCertificateForEachRequest`, `TestQueuedEntriesHoldOnlyWhatAnHonestPeerSends` |
| 10 | any key | Limits held for each stream, and a key may open 1,024: about 80 GiB of buffers, and 4 GiB of waiting reads on each stream. | Budgets for each key. | `TestWaitingRequestsAreBoundedInBytes`, `TestStreamsOfOneKeyShareABudget`† |
| 11 | deployer | Constant secret writes, or one malformed secret, kept a stolen manager in the set. | See below. | `TestDeployerCannotChangeSecretsWhileASetIsStaged`, `TestReplacementPassesAMalformedSecret` |
| 12 | liar | A padded receipt verified, and was then too large for a log request. | The client trims proofs. | `TestReceiptHoldsNoPadding` |
| 13 | nobody | Old evidence seemed to accuse a newcomer of the same name. | `quorate status` says whether the culprit has been replaced. | `TestEvidenceSaysWhetherItsCulpritIsStillAManager`† |
| 14 | local user | Pebble's `vfs.Create` uses mode 0666, so a key file could be opened before its chmod, in a directory that others may search. | Create it with 0600. | `TestFileIsPrivateFromItsCreation` |
| 15 | power loss | `renameio` does not sync the directory, so the recovery key, a configuration or a backup could vanish after it was reported as written. | Sync the directory. | None: these files do not go through the crashable file system. |

### Choices

- **Decoded size (6, 8).** A limit on fields for each byte was the first idea. It fails because honest commands are dense too: a
  label takes three fields in eight bytes. So fields are charged, at 64 bytes each.
- **Cost of revisions (4, 5).** The first fix covered only secret writes, on the guess that rollbacks were cheap. Measuring them gave
  9 s, and measuring again after that fix showed finding 4. A block postpones a command and does not reject it, so that the way a
  leader packs blocks changes no result.
- **Malformed secrets (11).** Making the administrator remove them leaves a race with their writer, and up to 10,000 removals. Only
  a writer that means to can store a version that the right recovery key does not open, so a replacement names it, gives it void
  shares and goes on. That version is then lost. A restore still fails on it until it has a new value, because nothing is urgent there.
- **Names (13).** Refusing a reused name would forbid rebuilding a host in place. A handover changes all four keys, so with an equal
  name and address it does not show who left, and the status says so.

After findings 1 to 3 and 6 to 15, a 20 s run at peak load with a slow liar applied 8,000 of 8,000 commands. 5,000 further simulator
seeds and 2 million inputs of `FuzzExecute` passed.

## Not fixed

| finding | reason |
| --- | --- |
| A worker can send 32,768 facts about unknown tasks. Storing them holds the witness's mutex for 17 ms, and each report then takes 2.5 ms longer. | Fixed later with a rate on facts: see [witness-reports.md](witness-reports.md#useless-facts). |
| A liar can put 512 KiB of useless facts in every block. | No fixed limit tells it from an honest report. Fixed later for honest leaders' blocks, by a relative limit: see [witness-reports.md](witness-reports.md#useless-facts). |
| A liar with a join token can enrol a survivor's offered key as a worker, so that staging fails. | It takes two stolen credentials. The error names the worker, and the administrator removes it and the token. |
| Service and worker specs keep unknown fields. A later release that defines such a field would encode the spec differently. | Fixed later, as finding 16. |
| Breaking a tie trusts the mark, so a key directory restored from a backup beside lost data now counts as the Byzantine fault. | Without it, one equivocation during a rejoin stops the cluster. The documents say so. |

## Checked and found sound

- **Consensus.** Lock and skip certificates, the rebuilt votes, the floor of a rejoin, and that nothing but a manager's own signature
  proves its log stale. After 1 and 2, an honest payload meets every rule of validity whatever peers and clients have sent.
- **Reads and leases.** The three-reply rule across restarts, rejoins and handovers; pinned heights at the end of an epoch; the change
  counter of a worker that is removed and enrolled again.
- **Access.** Roles and prefixes in commands, queries, events and log grants; the end of a revoked key's streams; the binding of
  shares and ciphertexts to names; the signer of a backup; the gateway's token, Host and Origin checks.
- **Libraries.** Pebble's `SyncData` is fdatasync. The TLS configuration requires version 1.3 and a client certificate, allows no resumption,
  and refuses keys of small order. HPKE is used in base mode, and nothing relies on it to authenticate a sender. Pebble and `renameio` were
  read in source. The use of `crypto/tls`, `crypto/hpke` and Ed25519 was read against their known contracts only.

## Second review

Another model that had written none of the code read what the first had left out: the cryptographic libraries in source, the raw
system calls, the process driver, the dashboard's JavaScript, placement and rollouts, and three later changes (the order window,
the thresholds that follow noise, and the salvage backup). This was one reading, with no fault runs. It found no break of P1 to P6.

### Fixed

Each test failed before its fix. Neither fix changes a stored format or the golden hashes.

| # | who | finding | fix | test |
| --- | --- | --- | --- | --- |
| 16 | any key, liar | Commands and reports kept unknown fields. Specs stored them, a newer client's setting was silently ignored, and a release that defined the field would replay the log differently. | Execution rejects such a command as invalid, and consumes its sequence number. Such a report is refused in gossip and makes a block invalid. | `TestCommandWithAnUnknownFieldIsRejectedInSequence`, `TestReportWithAnUnknownFieldIsInvalid` |
| 17 | nobody | A restored cluster runs a removed task again under its old ID. Its log was still listed as retired, so 32 removals later it was unlinked while the task wrote to it: unreadable, and never trimmed again. | Creating a log takes it off that list. | `TestLogOfAReusedTaskIDIsNoLongerRetired` |

Finding 16 uses the pass that already counts fields. In three alternating runs on the shared machine, decoding a scale command took
0.79 to 1.01 µs before and 1.02 to 1.09 µs after. Small reports used to skip that pass: one of 1,000 facts now takes 0.24 to 0.25 ms
and not 0.11 to 0.12 ms, once on each receiving manager. A command gets a result because its sender waits for one, and its session would
otherwise stall. A report has no result, so it can stay out of the log altogether.

The rejection does not finish the job. A rejected command is still in the log, so the release that defines its field must repeat the
same rejection below its feature level, and must still decode the command if the field's bytes do not fit the new type.
`docs/operations.md` states both duties. Keeping the descriptor of each level would meet both.

### Not fixed

| finding | reason |
| --- | --- |
| The order window's floor of 256 pushes in 100 ms holds only while the window is full. If workers that never acknowledge leave a few entries free, pushes proceed at that many for each round trip. | It needs almost exactly a third of the fleet, and at least about 2,000 workers, connected and not acknowledging. A worker also learns of a missed order from its next heartbeat reply, and reads it. Waiting for 256 free entries would fix it, but would push past the window on a slow link, which needs a new measurement. That window has since been [replaced](order-pacing.md), and its floor with it. |
| A salvage takes the second highest certificate, so a liar that reports an old one can hide blocks that only one honest manager holds. | A snapshot needs two witnesses in any case. The command promises only the newest state that two managers hold. |
| A health check command that hangs while the agent is killed keeps running: it has no task token, so the next agent does not find it. | Fixed later, as finding 19. |
| The name of a task's secrets directory shows its token to local users. | Fixed later, as finding 20. |
| A spec without secrets can set `QUORATE_SECRETS_DIR`. | Fixed later, as finding 20. |
| Builds with `-race` use ordinary socket calls, so those runs do not cover the raw ones. | Fixed later, as finding 26. |

### Checked and found sound

- **crypto/tls.** The server verifies the client's handshake signature under `RequireAnyClientCert`, but only after it has called
  `VerifyConnection`. Ours checks only the protocol and the key's form there, and takes the peer's key after the handshake. A read
  survives only a temporary `net.Error`, which is what `interruptReads` causes. The idle timeout is wrapped, and so is permanent.
- **Raw system calls.** `RawConn` holds the descriptor's lock, checks the deadline and waits in the poller. The pointer is converted
  inside the call's arguments, and `EINTR`, `EAGAIN`, partial writes and end of file are handled.
- **crypto/hpke.** `Open` checks the length before it slices. `PrivateKey.Bytes` clamps a copy, so a stored key can differ in bytes
  from the generated one, and is the same key.
- **Ed25519.** Under ZIP 215 the batch and its fallback use the cofactored equation, and a malformed entry fails alone. That rule
  accepts keys of small order, so `ParsePublicKey` has to refuse them, and does.
- **circl.** A threshold of 1 means two shares, with IDs from 1. `Recover` panics on equal IDs, which ours cannot be: they are manager
  indexes. Scalars are decoded strictly. The ristretto255 group ignores the reader that it is given and draws its own randomness, so
  a seeded reader would not make shares reproducible.
- **Process driver.** No signal can reach a reused PID, the first ledger entry is durable before the fork, and a spec's environment
  reaches no process without `--allow-commands`.
- **Dashboard.** Every remote string becomes a text node, under Trusted Types. A liar's repeated suspicions count as one accuser.
- **Leader thresholds.** Noise raises only the threshold of suspicion and the probation deadline. It does not enter the view
  timeout, on which P5 rests.
- **Placement and rollouts.** Reading found no panic and no missed timer. Every worker is in exactly one spread group of a level,
  and the quotas keep each count within its 20 bits of a rank.

## Third review

Another model went through the findings that the earlier reviews, the audit and the runs on separate machines had left unfixed, and read
four late fixes that had had no second reader.

### Fixed

Each test failed before its fix, except those marked †, which test a part that the fix added. No stored format or golden hash changed.

| # | finding | fix | test |
| --- | --- | --- | --- |
| 18 | A liar could withhold a block above 1 MiB from the next leader. After 8 such blocks, a follower suspected that honest leader. | One voter relays it. The next leader also requests a locked block after 2 ms, without the 20 ns for each byte. | `internal/consensus/relay_test.go` |
| 19 | A hung health probe outlived a crashed agent. | Probes carry a token of their own, by which the next agent kills them. `PR_SET_PDEATHSIG` would miss their children. | `TestProbeOfKilledAgentIsKilledAndItsTaskAdopted` |
| 20 | The secrets directory showed the task's token. A spec could set `QUORATE_SECRETS_DIR`, although the manual said that it cannot. | Another random name. The spec's variable is dropped. | `TestSecretsAreFilesOnTmpfsUntilTheExit`, `TestSpecCannotSetTheSecretsDirectory` |
| 21 | The pause after a disk failure grew to a minute, against the 10 s of P5. | At most 2 s. A divergence or an unsupported block keeps the minute. The full disk has not been run again. | `TestReopenDelayAfterADiskFailureLeavesTimeToCatchUp`† |
| 22 | A stolen recovery key needed a new cluster. A lost one blocked every restore, and every replacement while secrets existed. | `backup restore --new-recovery-key`. | `lifecycle.txtar`†, `TestVersionOfAnEarlierRecoveryKeyFailsAResharingUntilItIsSuperseded`† |
| 23 | The lab passed a run that lacked a manager. `manager --fault censor` had no default victim, and a misspelled one censored nothing. | Each index needs a history up to the final read, unless a fault had stopped it. A typed victim must send commands. One in a trace gets only a warning, because the format allows any name. | `TestEachRuleFailsOnACorruptedHistory`, `TestPartsRunWithoutASupervisor`†, `TestVictimMustSendACommand`† |
| 24 | Under a lower ephemeral range, an outgoing connection could take the port of a manager that was down. | A bound socket that does not listen holds the port. | `TestClosedLoopbackPortIsReservedForTheNextListener` |
| 25 | Since `fbbb3bd`, a data directory could not be a mount point under a parent without fsync, such as squashfs. With a trailing slash, it synced itself and not its parent. | Accept `EINVAL` and `EROFS` for a directory that exists, and clean the path. | `internal/storage/directory_test.go` |
| 26 | `scripts/test` ran the transport only with `-race`, which lacks the raw system calls. | It runs both builds. | None |

[The audit](audit.md) now exercises censorship, and the units have [run under systemd](alerts-and-packaging.md#the-units-under-systemd).

### Choices

- **Large blocks (18).** A lock without the next leader's vote holds the votes of both other followers, so one relay always arrives with the
  lock. It costs a fourth copy of the block, and two would cost a fifth. Over 10 s of virtual time the relay alone stops the attack, and the earlier
  request alone only delays it, to 26 blocks. My first test ran for 1 s, and passed with either. The request stays for peers under 4 ms apart,
  which relay nothing: there a block of 1 MiB waited 23 ms. Three alternating 5 s runs of `quorate-lab core` gave 408,000, 417,000 and 449,000
  payloads a second before, and 412,000, 415,000 and 443,000 after.
- **The recovery key (22).** Sealing the old data keys to the new key would keep the values. But the sealed key is part of the digest that task
  specs name, so it needs a new operation or a rollout of every consumer, and it helps in neither case: a thief may have the values already, and a lost
  key opens nothing. So the secrets stay unreadable until they get new values. A previous revision can keep an old version for good, so a later
  restore gives a superseded version void shares and does not fail on it.
- **Ports (24).** Passing a listener to the manager would make a killed manager accept connections, which hides the refusal that its peers really see.
  In a network namespace with the range 12000 to 31999, 8,000 connections took 91 of 200 closed ports before, and none after.
- **Histories (23).** Twelve 16 s runs, with kills, pauses and partitions until the end, a wipe, a rollback, replacements and liars, gave no false violation.

### Second reading of four fixes

| commit | verdict |
| --- | --- |
| `fbbb3bd`, directory fsync | Right: a parent is synced before its child is created, so only the deepest existing directory can be unsynced. It had finding 25. |
| `2fb133f`, log sync before a snapshot | Sound. The commit record is appended before the job starts, the log is safe for concurrent use, and a failed sync fails every later write. |
| `2d50fdf`, eviction cause | Sound for its case. A worker still has one pending cause, so when two commands change it before its review, all resulting moves name one of them. |
| `33aded4`, `confirmEpoch` | Sound. A read is refused only after the ready timeout or its own retries, so the ten attempts cannot burn out during one gap. The old set's last certificate does not satisfy it. |

### Not fixed

| finding | reason |
| --- | --- |
| The one pending cause of a worker, above. | Placement is unaffected, and both commands are in the audit trail. A cause for each field changes the state hash, and needs a feature level. |
| After a failed replacement, the lab also reports the retired manager as not ready. | The run has failed already, and the first violation names the cause. |
| The handover's commit gap when the whole lab shares 8 cores. | The agents' handshakes take the managers' CPU. On separate machines the gap was at most 313 ms. |
| Two rejoins at once stop the cluster. | Two managers cannot tell what the other two have signed, so going on would risk a fork. `backup create --without-quorum` and a restore recover from it. |

The reasons given above for the join token that enrols an offered key, for the mark that breaks a tie and for the salvage still hold.

## Fourth review

Another model that had written none of the code read every change since `696ed47`: pushed shares, order deltas and pacing, facts that
are reported once, parallel hashing, the leader policy, relays, the restore with a new recovery key and the process driver. It found one
break of a stated limit of P2, and its own fix for that caused a deadlock. Both lay between two mechanisms that were each correct alone.

### Fixed

All findings came from reading, and their tests were written with the fixes. The tests of 28 and 32 were seen to fail before the
fix, and that of 27 catches a planted bug. No stored format or golden hash changed.

| # | who | finding | fix | test |
| --- | --- | --- | --- | --- |
| 27 | liar and slow links | Managers renewed a lease while a newer order waited for the pacer. The liar could then deliver a superseded order at any later time, against the limit of 8 s. | A worker acts only if three recent replies named no newer assignment. It keeps its lease meanwhile. | `TestSupersededOrderIsNotRunUnderARenewedLease` |
| 28 | nobody | After 27, a worker did not acknowledge a superseded order. With two of them, every manager held the newest one, and the worker never acted again. A driver call that blocks for 6 s sufficed. | A heartbeat that asks for the order releases it. | `TestHeldOrderIsPushedToAWorkerThatRequestsIt` |
| 29 | worker | One unanswered probe could fill a window of 128 KiB or less, and so delay every order by 1 s, repeatedly. | A probe is charged at most half the window. | `TestOneWorkerCannotCloseTheSmallestWindow` |
| 30 | slow links | An eighth of the fleet, behind slow links of its own, kept a dead worker from ever being evicted. | The silence timeout is 10 minutes during an overload. | `TestOverloadDelaysAClaimOfSilenceForABoundedTime` |
| 31 | liar, or a crash | An oversized report whose signer had stopped counted as work and entered no block, so leaders proposed empty blocks without end. | It counts for 2 s. | `TestOmittedReportCallsForBlocksOnlyWhileItIsNew` |
| 32 | liar | Finding 18 assumed that both votes of a lock are block votes. A liar that made the one relayer suspect it got locks from that voter's early skips. After 10 large blocks, a follower suspected the honest next leader. | The other voter then relays. | `TestLargeBlockIsRelayedIfTheUsualRelayerSkips` |

The golden history has at most three commands in a block and six workers, so it reached no parallel path of execution.
`TestLargeBlocksMatchSequentialExecution` now pins a digest that `696ed47` computed for large blocks. It passed at once, also with `-race`.

### Not fixed

| finding | reason |
| --- | --- |
| The late replies of removed workers count towards an overload for 10 minutes. | They must outnumber half of the remaining fleet, and they only delay evictions. |
| Orders to workers of `696ed47` are not paced, and the window that they had is gone. | They cannot echo probes. It matters only on a slow link during an upgrade, and coalescing still applies. |
| A liar that is timely for long enough offsets its penalty, so it can cause a timeout more often than once in 128 s. | Each timely view offsets 2 ms, as it already did below the threshold. The mean delay stays the same, in larger parts. Not measured. |
| A crash between the new recovery key and the configuration makes a repeated restore refuse its output directory. | It overwrites nothing, no manager has that genesis yet, and another directory works. |

### Checked and found sound

- **Pushed shares.** Each vote of a process is for a state in the list that a push consults, and a fork can only withhold a share. A stream's first
  order and a false `last_started_task_id` release nothing.
- **Deltas.** A rebuilt order passes the same guard as a whole one, and both ends keep the same base and specs when a push is omitted.
- **Facts.** A fact leaves the witness only when the committed state no longer needs it, or a complete status replaces it. A report that was proposed and
  then lost, or omitted for its size, is repeated. An exit loses its outcome only once its task is stopping, which is final.
- **Parallel execution.** The jobs write disjoint fields of the new state, and the input of the hash keeps its order.
- **Upgrade.** Two 14 s runs had workers and managers of both releases, and restarted two managers on the new one with their data. Each applied
  1,400 of 1,400 commands and passed the checker.
- **Restore and process driver.** The backup and the recovery key are bound to one cluster ID. Recovery cannot mistake a probe for a task's main process.

### Second reading of changed tests

| test | verdict |
| --- | --- |
| The audit's `censor` step, the lab checker's fixture, the process driver's tests | Stricter. |
| `TestPartsRunWithoutASupervisor` | Stricter, except that manager 3 now lies, which leaves one honest manager that records only digests and not two. |
| `TestOrdersCoalesceUntilTheWorkerAcknowledges` | As strict, and it now waits for the manager that it observes. |
| The two tests of the order window | Removed with it. The pacer's tests cover the bound and the floor, which is lower: 64 KiB a second if no worker answers. |
| `TestFactIsKeptWhileTheStateLagsAndRepeatedUntilCommitted` | Its rule changed on purpose. `TestEveryFactCommitsWhicheverReportsAreLost` checks what the rule was for. |
| `TestRestoreStartsANewClusterWithTheSameWorkload` | It lost the refusal of another recovery key, which is now a feature. The CLI still refuses a wrong key. |
| `TestReturningWorkerNeverStartsTaskThatWasAddedAndRemoved` | As strict: without the change, the check of 27 would hide a missing read. |
| `TestAssignmentThatTheWorkerAlreadyRunsIsNotPushed` | It failed 10 times of 10 with the omission disabled. |
| `internal/verify/mutations/bugs.go` | The moved entries plant the same bugs. "no lease" now also disables the expiry of reads and of currency, since the check of 27 masks the old one. The 11 entries on leases, shares and assignments were caught. |
| The planted bug "no grace period after a manager's outage" | Same bug, and the witness's unit test catches it. No cluster test does any more, because the overload rule also covers that outage. |
