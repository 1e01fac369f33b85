# Journal

Most entries record one design decision: the problem, how it was found, the options with their numbers, what failed, and why one was chosen. An entry
describes the code of its time, so its figures, names and paths may be out of date. The [manual](../README.md#manual) describes today's product.

To learn why Quorate is built as it is, read [the starting design](starting-design.md), then [leader replacement](leader-replacement.md) and
[pipelined views](pipelined-views.md). A new entry needs a line on this page, which `go test ./internal/e2e/architecture` checks.

## Overall design

- [starting-design](starting-design.md): the plan before any code existed, and what became of each part.
- [code-layout](code-layout.md): the layout of the packages, the split of the largest types, and the shared test harnesses.
- [operator-guide](operator-guide.md): splitting the manual, and what running its commands found.
- [design-review](design-review.md): a review for duplicated logic and for pages that lagged the code.
- [protocol-and-security-review](protocol-and-security-review.md): a review of the protocol and of security, and its findings.
- [guards-review](guards-review.md): a review of operator bounds, approvals, the event history, the byte budget and four changed fault tests.
- [wrong-results-review](wrong-results-review.md): a review of the remaining wrong results, and of the docker driver.

## Consensus and leaders

- [leader-replacement](leader-replacement.md): how leaders are replaced, who may trigger it, and how workers learn the manager set.
- [vote-rounds](vote-rounds.md): one round of votes or two.
- [early-skip-votes](early-skip-votes.md): skipping a suspected leader's view in advance, or plain rotation.
- [early-proposals](early-proposals.md): proposing before the parent's certificate, with one block in each view.
- [pipelined-views](pipelined-views.md): many blocks in one view, and the closing votes that end it.
- [pipelined-views-review](pipelined-views-review.md): an independent review of that protocol.
- [leader-policy](leader-policy.md): who leads, and when a leader is skipped.
- [certified-round-trips](certified-round-trips.md): the third leader policy, its first review, and what one manager can still falsify.
- [expensive-blocks](expensive-blocks.md): a leader that delays commands by keeping its followers busy.
- [block-budgets](block-budgets.md): who pays for a block that waits for execution, and an adversary that fills such limits.

## Storage and recovery

- [replica-structure](replica-structure.md): the layers between the consensus core and the disk.
- [log-storage](log-storage.md): plain segment files or Pebble.
- [signing-journal](signing-journal.md): one sync for each vote.
- [rejoin-tie](rejoin-tie.md): how one equivocation during one rejoin stopped the cluster for good.
- [catch-up-costs](catch-up-costs.md): catch-up and snapshots that cost in proportion to what is missing.
- [succession](succession.md): moving workers to a restored cluster.

## The network

- [wire-protocol](wire-protocol.md): gRPC or frames on TLS.
- [bulk-data](bulk-data.md): keeping large commands off the path of small ones.
- [catch-up-under-attack-and-loss](catch-up-under-attack-and-loss.md): a range for each peer, lanes for catch-up, and streams after heavy loss.
- [packet-loss](packet-loss.md): parity over several connections, so that a lost packet costs milliseconds.

## The state machine

- [fleet-state-layout](fleet-state-layout.md): the copy-on-write layout of services, tasks and workers.
- [scheduler-index](scheduler-index.md): finding the best worker without a scan.
- [rollouts-and-moves](rollouts-and-moves.md): rolling updates, drains and evictions.
- [volume-affinity](volume-affinity.md): keeping a slot with its data and to one writer, and timeouts for silent workers.
- [orchestrator-invariants](orchestrator-invariants.md): the invariants that exposed wrong decisions of the orchestrator.
- [eviction-delay](eviction-delay.md): why an eviction waits 3 s.
- [eviction-after-outages](eviction-after-outages.md): evictions after shared outages, and workers without a lease.
- [status-signatures](status-signatures.md): two witnesses or workers' signatures.
- [witness-reports](witness-reports.md): reports that a leader can delay or replay.
- [sessions-and-unknown-outcomes](sessions-and-unknown-outcomes.md): applying each command exactly once and in order.
- [result-eviction-and-cancellation](result-eviction-and-cancellation.md): the results of exited clients, and commands that apply late.
- [replacement-in-the-state](replacement-in-the-state.md): replacing a manager in several commands.
- [feature-level-2](feature-level-2.md): keeping level 1 exact, and every level deterministic.
- [event-history](event-history.md): an event history that a stolen key cannot flush.
- [task-history](task-history.md): recording why each task ended.

## The manager

- [manager](manager.md): valid blocks, reports, leases and the manager's costs.
- [signature-verification](signature-verification.md): verifying commands singly or in batches.
- [order-push](order-push.md): assignment updates from all four managers, or from the nearest.
- [order-pacing](order-pacing.md): assignment updates on a saturated link.
- [pushed-shares](pushed-shares.md): sending secret shares with the assignment update.

## Access and secrets

- [operator-bounds](operator-bounds.md): quotas and expiry for an operator's key.
- [two-administrators](two-administrators.md): approval by two administrators for changes of access.
- [resulting-authority](resulting-authority.md): checking prefixes and grants on the spec that a command or a rollback produces.
- [secret-comparison](secret-comparison.md): how any deployer recognizes an unchanged secret, and no manager can guess it.
- [secret-binding](secret-binding.md): what the ciphertexts of a secret are bound to.
- [task-logs](task-logs.md): task output through an untrusted manager.

## Workers and containers

- [worker-guard](worker-guard.md): what a worker checks, and what that costs.
- [worker-identity](worker-identity.md): one agent for each key, and removal by certificate.
- [key-shares](key-shares.md): a fair share of each manager for each key, and the floods that test it.
- [worker-message-costs](worker-message-costs.md): bounding the work that one manager can cause a worker.
- [process-driver](process-driver.md): running 15,000 child processes, each at most once.
- [task-supervisor](task-supervisor.md): a supervisor process that outlives the agent.
- [docker-driver](docker-driver.md): running real containers.
- [container-outcomes](container-outcomes.md): jobs, unhealthy tasks, cached private images, queued pulls and the default driver.
- [pull-before-stop](pull-before-stop.md): pulling the new image before an update stops the old task.
- [stop-delay](stop-delay.md): the delay before the stop signal.
- [service-data-path](service-data-path.md): an overlay network, or translation to host ports.
- [task-network](task-network.md): a router, a gate and WireGuard in place of the engine's bridge.
- [endpoint-distribution](endpoint-distribution.md): certified endpoints that do not slow assignment updates.

## Clients and tools

- [client-commands](client-commands.md): one outcome for each command, in send order.
- [client-reads](client-reads.md): which managers send the result of a read.
- [command-line](command-line.md): when the CLI stops waiting, its identity, and the development cluster.
- [operator-waits](operator-waits.md): the round trips of new clients, watches, rollouts and replacements.
- [true-outcomes](true-outcomes.md): exit codes and alerts that do not mislead.
- [stack-files](stack-files.md): where a stack deploy must differ from compose-go.
- [docker-semantics](docker-semantics.md): reading stack files and flags as Docker does.
- [gateway](gateway.md): the HTTP gateway.
- [dashboard](dashboard.md): where the dashboard runs, and what it shows.
- [alerts-and-packaging](alerts-and-packaging.md): alerts on metrics that one manager may falsify, and the package.

## Verification

- [consensus-model](consensus-model.md): checking the voting rules exhaustively.
- [simulator](simulator.md): the deterministic simulator.
- [adaptive-adversary](adaptive-adversary.md): a simulated adversary that reacts to what it sees.
- [strategy-search](strategy-search.md): searching for the faulty manager that causes the most delay.
- [lab](lab.md): the lab's network delay, its effect latency, and what its checker trusts.
- [liar](liar.md): the lab's faulty manager, and the takeover test.
- [audit](audit.md): a second checker, written from the documents alone.
- [planted-bugs](planted-bugs.md): showing that the tests can fail.
- [process-histories](process-histories.md): random histories on real processes.
- [regression-tests](regression-tests.md): whether the tests of the first release's faults fail on that release.
- [rare-failures](rare-failures.md): four failures that were each seen once or twice.

## Performance and measurements

- [baseline](baseline.md): the first commit that could be measured.
- [manager-cpu](manager-cpu.md): a manager's CPU time, idle and at peak load.
- [manager-wakeups](manager-wakeups.md): reports that wait for a block of commands, direct writes, and the lab's share of a manager's CPU time.
- [bulk-load](bulk-load.md): small commands beside a drain, a large deploy and a flood.
- [execution-at-scale](execution-at-scale.md): execution at ten times the fleet.
- [state-store](state-store.md): sealing on other processors, flat indexes, writing in place, and storms of crashes.
- [fleet-at-ten-times](fleet-at-ten-times.md): the tail latency, the setup and the restart at that size.
- [separate-machines](separate-machines.md): what runs on separate machines exposed.
- [separate-machines-at-mtu-1500](separate-machines-at-mtu-1500.md): BBR deposed leaders, and forwarding starved execution.
- [feature-timings](feature-timings.md): the features whose time grew faster than their job.
- [peer-comparison](peer-comparison.md): comparing fairly with SwarmKit, CometBFT and etcd.
- [release-0.1.0-figures](release-0.1.0-figures.md): the figures of release 0.1.0 on separate machines, on lossy links and for each feature.
- [measurements-of-pipelined-release](measurements-of-pipelined-release.md): every run of the targets, beside release 0.1.0.
- [measurements-of-level-3](measurements-of-level-3.md): every run of the targets, beside release 0.2.0.
- [runs-of-release-0.2.0](runs-of-release-0.2.0.md): each case of the fault matrix, and the lab's runs on lossy links.
- [retired-measurements](retired-measurements.md): costs of single components that once stood in the manual.
- [fault-matrix-at-level-4](fault-matrix-at-level-4.md): each case of the fault matrix, at peak load and on a lossy network.
- [cost-of-the-fixes](cost-of-the-fixes.md): peak load before and after the fixes of feature level 4.

## Not in the product

These entries describe the unreleased commit `caa1d95`.

- [bulk-work](bulk-work.md): Small commands beside bulk work, and what a manager's CPU time buys.
- [concentrators](concentrators.md): Concentrators.
- [early-blocks](early-blocks.md): Early blocks: a handover without a gap.
- [execution-queues](execution-queues.md): Queues of blocks, and managers of unequal speed.
- [false-depositions](false-depositions.md): False depositions, and what bulk data costs an honest leader.
- [level-1-rules](level-1-rules.md): Level 1 outside the current logic.
- [long-runs-and-1000-machines](long-runs-and-1000-machines.md): Two hours and 1,000 machines.
- [outdated-lease-reports](outdated-lease-reports.md): Outdated reports of a missing lease.
- [policy-review](policy-review.md): A review of the leader policy, concentrators and the restore.
- [resource-rules-review](resource-rules-review.md): An independent review of the resource rules.
- [schedule-search](schedule-search.md): Searching the simulator's schedules.
- [shared-buffers](shared-buffers.md): Tasks and slots in shared buffers.
- [unsafe-defaults](unsafe-defaults.md): Defaults that lost or exposed data.
- [worker-channel-review](worker-channel-review.md): A review of the workers' channel, trunks, the client channel and recoveries.

## Bugs

Each entry records one bug: who found it, how it showed, its cause, its fix and its test. It also says if the bug, or a part of it, is still open.

- [loss-1-rename-beside-another-user](loss-1-rename-beside-another-user.md): A rename loses its volume beside another user.
- [loss-2-rename-from-another-slot](loss-2-rename-from-another-slot.md): A rename starts empty if the replica was not in slot 1.
- [loss-3-rename-to-earlier-name](loss-3-rename-to-earlier-name.md): A rename to an earlier name returns to outdated data.
- [loss-4-global-services](loss-4-global-services.md): Global services have no protection of volumes.
- [loss-5-node-rm-after-redeploy](loss-5-node-rm-after-redeploy.md): `node rm` releases a service that was created again.
- [loss-6-scale-down-of-shared-slots](loss-6-scale-down-of-shared-slots.md): A scale-down keeps the empty shared volume.
- [loss-7-unconfirmed-start](loss-7-unconfirmed-start.md): A start that is reported with its exit pins nothing.
- [loss-8-ninth-mount](loss-8-ninth-mount.md): The ninth mount is not protected.
- [loss-9-volume-name-as-path](loss-9-volume-name-as-path.md): A volume template names the volume of another team.
- [loss-10-forced-removal-wait](loss-10-forced-removal-wait.md): A command cancels the wait after `node rm --force`.
- [loss-11-restore-grace](loss-11-restore-grace.md): A command cancels the grace period of a restore.
- [loss-12-lost-container-process](loss-12-lost-container-process.md): an engine restart during a start left a second writer.
- [loss-13-pruned-volume](loss-13-pruned-volume.md): a prune in the restart delay deleted a volume (partly fixed).
- [loss-14-external-secret](loss-14-external-secret.md): `stack rm` deleted an external secret.
- [loss-15-registry-secret](loss-15-registry-secret.md): `--with-registry-auth` overwrote an operator's secret.
- [loss-16-preconditions](loss-16-preconditions.md): a delayed `stack deploy` took over and pruned services outside its stack.
- [loss-17-salvage](loss-17-salvage.md): a salvage lacked acknowledged commands.
- [loss-18-restore-of-older-backup](loss-18-restore-of-older-backup.md): The restore of a backup from before an upgrade loses volumes.
- [loss-19-backup-path](loss-19-backup-path.md): `backup create` replaced a private key.
- [loss-20-container-not-adopted](loss-20-container-not-adopted.md): a restarted agent overlooked its own container.
- [loss-21-copy-displaces-agent](loss-21-copy-displaces-agent.md): a copied directory displaced the real agent (partly fixed).
- [loss-22-clone-holds-lease](loss-22-clone-holds-lease.md): a clone with the same boot ID held a lease beside the original.
- [loss-23-claim-limit](loss-23-claim-limit.md): Volume locations grow past their limit.
- [loss-24-lost-worker-directory](loss-24-lost-worker-directory.md): the steps for a lost worker directory start a second writer.
- [loss-25-rename-without-prune](loss-25-rename-without-prune.md): a rename without `--prune` can start on an empty volume (partly fixed).
- [loss-26-damaged-event-segment](loss-26-damaged-event-segment.md): a damaged event segment passes the check before a wipe.
- [loss-27-anonymous-volumes](loss-27-anonymous-volumes.md): the data in an image's `VOLUME` path is removed with its task (partly fixed).
- [loss-28-rollback-during-volume-transfer](loss-28-rollback-during-volume-transfer.md): a rollback during a volume's transfer gives an empty volume or two writers.
- [loss-30-rollback-during-volume-transfer](loss-30-rollback-during-volume-transfer.md): an automatic rollback during the transfer of a volume gives an empty volume or two writers.
- [loss-31-gaps-in-volume-claims](loss-31-gaps-in-volume-claims.md): nine gaps in the volume claims gave an empty volume or two writers (partly fixed).
- [loss-32-raise-forgets-drained-global-volume](loss-32-raise-forgets-drained-global-volume.md): the raise forgets a global service's volume on a drained worker.
- [loss-33-raise-leaves-stopped-volume-unconfirmed](loss-33-raise-leaves-stopped-volume-unconfirmed.md): a service with 0 replicas at the raise starts without its volume.
- [loss-34-rename-abandons-image-volume](loss-34-rename-abandons-image-volume.md): a rename abandoned the volume that was generated for an image.
- [loss-35-generated-mount-outlasts-image](loss-35-generated-mount-outlasts-image.md): a generated mount could not be removed, and hid other files.
- [loss-36-wipe-check-before-catch-up](loss-36-wipe-check-before-catch-up.md): a manager without data passed the check before a wipe.
- [loss-37-slot-number-after-transfer](loss-37-slot-number-after-transfer.md): a new slot missed the number of its volume.
- [loss-38-removed-service-ends-rename-wait](loss-38-removed-service-ends-rename-wait.md): a removed service ends the wait of a rename.
- [loss-39-rename-with-image-volume-loses-host-path](loss-39-rename-with-image-volume-loses-host-path.md): a rename leaves a host path's data behind if the image has a `VOLUME`.
- [loss-40-job-changes-slot-number](loss-40-job-changes-slot-number.md): a job between two scalings changes the slot number.
- [loss-41-rename-back-uses-outdated-host-path](loss-41-rename-back-uses-outdated-host-path.md): a rename to an earlier name uses an outdated host path.
- [loss-42-scale-up-after-takeover-by-fewer-replicas](loss-42-scale-up-after-takeover-by-fewer-replicas.md): two writers after a takeover by fewer replicas.
- [loss-43-takeover-with-two-writers](loss-43-takeover-with-two-writers.md): two writers after a takeover within one stack.
- [loss-44-takeover-with-two-writers](loss-44-takeover-with-two-writers.md): two writers if equal variables have another order.
- [loss-45-anonymous-plugin-volume](loss-45-anonymous-plugin-volume.md): an anonymous mount with a volume driver at a `VOLUME` path lost its data.
- [loss-46-unassigned-writer](loss-46-unassigned-writer.md): after a restore or a new join, a renamed service wrote its volume beside its old container.
- [loss-47-forced-removal-without-a-stop](loss-47-forced-removal-without-a-stop.md): `node rm --force` of a worker that cannot stop its tasks started a second writer.
- [loss-48-unknown-worker-after-restore](loss-48-unknown-worker-after-restore.md): a worker that joined after the backup remained a second writer.
- [loss-49-rename-with-new-argument-leaves-host-path](loss-49-rename-with-new-argument-leaves-host-path.md): a rename with a new argument started on an empty host path.
- [loss-50-rename-to-earlier-name](loss-50-rename-to-earlier-name.md): four renames to an earlier name got outdated or empty data.
- [loss-51-takeover-in-a-higher-slot](loss-51-takeover-in-a-higher-slot.md): a scale-up started a second writer beside a receiver without slot 1.
- [loss-52-removed-service-lowers-slot-number](loss-52-removed-service-lowers-slot-number.md): a removed service of the same image lowered a slot number.
- [loss-53-join-ends-fence-without-confirmation](loss-53-join-ends-fence-without-confirmation.md): a join under the name of a removed worker ended its fence, although the new agent had stopped nothing (partly fixed).
- [loss-54-host-path-removed-before-raise](loss-54-host-path-removed-before-raise.md): a rename after the raise missed the host path of a service that was removed before it.
- [loss-55-takeover-before-raise](loss-55-takeover-before-raise.md): the raise forgot a takeover between existing services.
- [loss-56-outdated-claim-hides-newer-slot](loss-56-outdated-claim-hides-newer-slot.md): an outdated claim hid the data of a later service with its name.
- [loss-57-shared-volume-named-after-worker](loss-57-shared-volume-named-after-worker.md): a drain gives a replica an empty network volume that is named after the worker (partly fixed).
- [loss-59-many-stopped-replicas-at-level-2](loss-59-many-stopped-replicas-at-level-2.md): over 32 replicas that were stopped at level 2 do not all find their volumes (partly fixed).
- [loss-58-restart-after-takeover-in-higher-slot](loss-58-restart-after-takeover-in-higher-slot.md): a restart returned to a volume that a higher slot had taken over.
- [loss-61-global-writer-on-excluded-worker](loss-61-global-writer-on-excluded-worker.md): a global task wrote a shared volume beside a task on an excluded worker.
- [loss-62-update-receives-idle-host-path](loss-62-update-receives-idle-host-path.md): an update that receives an idle host path starts on an empty one (partly fixed).
- [loss-63-scale-up-forgets-pending-slot](loss-63-scale-up-forgets-pending-slot.md): a scale-up forgot the slot that was pending for an inherited volume.
- [loss-65-rename-ignores-higher-slot](loss-65-rename-ignores-higher-slot.md): a rename ignored the higher slot that had taken over the volume.
- [loss-66-scale-up-returns-to-outdated-copy](loss-66-scale-up-returns-to-outdated-copy.md): a replica whose slot number has changed returns to an outdated copy (partly fixed).
- [loss-60-further-replicas-ignore-global-copies](loss-60-further-replicas-ignore-global-copies.md): after a change from global to replicated, the replicas after the first started empty (partly fixed).
- [loss-64-restore-withdraws-claim](loss-64-restore-withdraws-claim.md): a database that was starting at the backup restarted empty after the restore (partly fixed).
- [loss-67-manager-omits-start](loss-67-manager-omits-start.md): one manager that omitted a start made a database restart empty.
- [halt-1-unknown-field-in-report](halt-1-unknown-field-in-report.md): One unknown field from one worker stopped all commits.
- [halt-2-trickled-votes](halt-2-trickled-votes.md): a leader stopped all commands by releasing its votes slowly.
- [halt-3-gossip-reconnections](halt-3-gossip-reconnections.md): reconnections multiplied a peer's gossip queue.
- [halt-4-inherited-throttle](halt-4-inherited-throttle.md): a replacement inherited the throttle of the faulty manager.
- [halt-5-dry-runs-stall-commits](halt-5-dry-runs-stall-commits.md): Dry runs of one deployer stopped all commits.
- [halt-6-host-ports](halt-6-host-ports.md): a scale with many host ports stopped all commands.
- [halt-7-snapshot-after-raise](halt-7-snapshot-after-raise.md): No manager could restart from its snapshot after the raise to level 3.
- [halt-8-first-name-server-down](halt-8-first-name-server-down.md): Nothing connected by name while the first name server was down.
- [halt-9-rejoin-tie](halt-9-rejoin-tie.md): one equivocation during one rejoin stopped the cluster for good.
- [halt-10-rolled-back-image](halt-10-rolled-back-image.md): a manager with a rolled-back disk signed conflicting votes.
- [halt-11-slow-link](halt-11-slow-link.md): a manager behind a slow link filled it with duplicates.
- [halt-12-clocks-ahead](halt-12-clocks-ahead.md): two clocks that were ahead stop the cluster.
- [halt-13-offered-keys](halt-13-offered-keys.md): offered keys that were enrolled as workers blocked replacements.
- [halt-14-raised-limits](halt-14-raised-limits.md): raised limits sheltered a slow leader (partly fixed).
- [halt-15-forwarding-search](halt-15-forwarding-search.md): the search for commands to forward scanned the whole backlog.
- [halt-16-closed-or-stalled-log](halt-16-closed-or-stalled-log.md): a closed or stalled log stopped a daemon.
- [halt-17-slow-and-lossy-links](halt-17-slow-and-lossy-links.md): commits stall on very slow or lossy links (partly fixed).
- [halt-18-charge-of-later-fields](halt-18-charge-of-later-fields.md): Two releases charged a command with fields of a later level differently.
- [halt-19-field-count-of-a-block](halt-19-field-count-of-a-block.md): A leader and its followers counted the fields of a block differently.
- [halt-20-large-certificates](halt-20-large-certificates.md): Large TLS certificates of unknown keys exhausted the managers' memory.
- [halt-21-pooled-buffers](halt-21-pooled-buffers.md): A fragment of one byte held a pooled buffer of 6 MiB.
- [halt-22-backup-fills-disks](halt-22-backup-fills-disks.md): a finished backup fills the managers' disks.
- [halt-23-leader-policy-gaps](halt-23-leader-policy-gaps.md): gaps in the judgment of a leader (partly fixed).
- [halt-24-uncharged-transport-work](halt-24-uncharged-transport-work.md): some work of the transport was charged to nobody.
- [halt-25-shared-volumes-delay-restarts](halt-25-shared-volumes-delay-restarts.md): services that share volumes delay the restarts of other services.
- [halt-26-overlapping-backups](halt-26-overlapping-backups.md): two overlapping backups of one key stalled each other.
- [halt-27-displaced-manifests](halt-27-displaced-manifests.md): three managers with old data never caught up with the fourth.
- [halt-28-uncharged-work-on-stored-state](halt-28-uncharged-work-on-stored-state.md): one dry run of moves stopped all commits for 87 s.
- [halt-29-uncharged-preconditions](halt-29-uncharged-preconditions.md): preconditions on secrets stopped all commits for 22 s.
- [halt-30-no-voucher-after-hung-disk](halt-30-no-voucher-after-hung-disk.md): the cluster stopped for good after a hung data disk was replaced.
- [halt-31-requested-snapshots-displaced-manifests](halt-31-requested-snapshots-displaced-manifests.md): a faulty manager displaced the manifests that two others needed after a loss of data.
- [halt-32-common-volumes-stop-commits](halt-32-common-volumes-stop-commits.md): services that mount the same volumes stop all commits.
- [halt-33-false-second-source](halt-33-false-second-source.md): a faulty manager kept a lagging survivor from catching up.
- [halt-34-scans-for-new-deployers](halt-34-scans-for-new-deployers.md): one command that added many deployers executed for 54 s.
- [halt-35-discarded-catch-up-response](halt-35-discarded-catch-up-response.md): catch-up paused for up to 30 s after a discarded response.
- [halt-36-duplicate-catch-up-blocks](halt-36-duplicate-catch-up-blocks.md): catch-up fetches a short gap from several peers (open).
- [task-1-rolled-back-secret](task-1-rolled-back-secret.md): an update deployed a secret version that was rolled back.
- [task-2-added-replicas](task-2-added-replicas.md): replicas that a deploy added ran the old spec.
- [task-3-interrupted-task-completes](task-3-interrupted-task-completes.md): a reboot made an interrupted task complete.
- [task-4-probe-cannot-run](task-4-probe-cannot-run.md): faults of the host failed health checks.
- [task-5-successor-without-room](task-5-successor-without-room.md): an update stopped containers whose successors fit nowhere.
- [task-6-outdated-lease-report](task-6-outdated-lease-report.md): an outdated report of a missing lease stopped running tasks.
- [task-7-eviction-after-outage](task-7-eviction-after-outage.md): workers that had long returned were evicted after an outage (partly fixed).
- [task-8-timeout-in-outage](task-8-timeout-in-outage.md): An outage ends the wait for a stopping task.
- [task-9-update-during-eviction](task-9-update-during-eviction.md): an update during an eviction lost its monitoring and its rollback.
- [task-10-rollback-monitor](task-10-rollback-monitor.md): a rollback to a revision that crashes early replaced all tasks.
- [task-11-unproven-revision](task-11-unproven-revision.md): a revision that had worked counted as unproven.
- [task-12-rotation-resumes-update](task-12-rotation-resumes-update.md): new registry credentials resumed a failed update.
- [task-13-credentials-limit](task-13-credentials-limit.md): registry credentials could not be rotated after 16 versions.
- [task-14-global-job-runs-again](task-14-global-job-runs-again.md): a completed global job ran again.
- [task-15-completed-job-reruns](task-15-completed-job-reruns.md): a job that completed while the agent was down ran again (partly fixed).
- [task-16-global-runtime](task-16-global-runtime.md): a global service got no task when it changed to containers.
- [task-17-replica-limit](task-17-replica-limit.md): a lower maximum of replicas per worker never converged.
- [task-18-hung-engine-hides-exit](task-18-hung-engine-hides-exit.md): a hung engine hid a dead container.
- [task-19-blocked-mount](task-19-blocked-mount.md): a blocked mount blocked the whole worker.
- [task-20-read-only-disk](task-20-read-only-disk.md): a worker with a read-only disk attracted tasks.
- [task-22-health-after-agent-restart](task-22-health-after-agent-restart.md): a restarted agent forgot that a task was healthy.
- [task-23-interrupted-start](task-23-interrupted-start.md): a task that never ran failed (partly fixed).
- [task-24-reservation-in-restart-delay](task-24-reservation-in-restart-delay.md): A pinned task loses its reservation in the restart delay.
- [task-25-worker-without-lease](task-25-worker-without-lease.md): a worker without a lease gets tasks while a manager is down (open).
- [task-26-false-causes](task-26-false-causes.md): the task history named a false cause.
- [task-27-hung-disk-hides-exit](task-27-hung-disk-hides-exit.md): a hung disk of a process worker hid a task's exit.
- [task-28-fallback-dropped](task-28-fallback-dropped.md): an update without tasks dropped the fallback.
- [task-29-credentials-of-retained-revisions](task-29-credentials-of-retained-revisions.md): new registry credentials did not reach retained revisions.
- [task-30-backup-service-stays-behind](task-30-backup-service-stays-behind.md): a backup service stays with its copy when its database is moved.
- [task-31-down-worker-blocks-shared-volume](task-31-down-worker-blocks-shared-volume.md): a down worker of a global service blocks new writers of its shared volume.
- [task-32-volume-exchange-deadlock](task-32-volume-exchange-deadlock.md): two services that exchange their volumes deadlock.
- [task-33-removed-service-blocks-host-path](task-33-removed-service-blocks-host-path.md): a removed service's host path blocks unrelated services.
- [task-34-tasks-left-to-move](task-34-tasks-left-to-move.md): an evicted worker shows tasks left to move for ever.
- [task-35-global-task-after-reboot](task-35-global-task-after-reboot.md): a global task without restarts stays down after a long reboot.
- [task-36-hung-containerd-hides-exit](task-36-hung-containerd-hides-exit.md): a hung containerd hid a container's exit.
- [task-37-exchange-with-replicas](task-37-exchange-with-replicas.md): an exchange of volumes stalls with several replicas each (partly fixed).
- [task-38-global-slot-reservation](task-38-global-slot-reservation.md): a global or renamed database loses its memory to a pending replica.
- [task-39-moved-task-starts-after-recovery](task-39-moved-task-starts-after-recovery.md): a job ran twice after its worker's disk was frozen.
- [task-40-adoption-deletes-record](task-40-adoption-deletes-record.md): a starting agent deleted the task records that it was writing.
- [task-41-one-character-volume-name](task-41-one-character-volume-name.md): a volume name of one character was accepted.
- [task-42-transfer-rules-block-sharing](task-42-transfer-rules-block-sharing.md): the rules of volume transfers blocked services that share a volume on purpose (partly fixed).
- [task-43-host-network-job-runs-twice](task-43-host-network-job-runs-twice.md): a job on the host's network ran twice after containerd hung.
- [task-44-advised-mount-removal-is-rejected](task-44-advised-mount-removal-is-rejected.md): the managers rejected the mount removal that the command line advised.
- [task-45-sharing-service-never-returns](task-45-sharing-service-never-returns.md): a service that shares a volume does not return.
- [task-46-backup-draws-database-to-full-worker](task-46-backup-draws-database-to-full-worker.md): a backup draws its database to a full worker.
- [task-47-rollback-of-completed-move-cannot-pull](task-47-rollback-of-completed-move-cannot-pull.md): a rollback to another registry cannot pull.
- [task-48-pending-host-start-runs-twice](task-48-pending-host-start-runs-twice.md): a start that times out runs twice.
- [task-49-sigterm-during-a-start](task-49-sigterm-during-a-start.md): SIGTERM did not end the agent during a pending start.
- [task-50-cause-of-a-failed-start](task-50-cause-of-a-failed-start.md): a restarted agent forgot why a start had failed.
- [task-51-copy-killed-the-original-containers](task-51-copy-killed-the-original-containers.md): an agent on a copied directory killed the original's containers.
- [task-52-credentials-reference-moves](task-52-credentials-reference-moves.md): a rotation of registry credentials replaced all tasks.
- [task-53-restore-grace-message](task-53-restore-grace-message.md): the wait after a restore named an end that never came.
- [task-54-stalls-of-sharing-services](task-54-stalls-of-sharing-services.md): five plain uses of a common volume stayed pending.
- [task-55-rollback-selects-unusable-credentials](task-55-rollback-selects-unusable-credentials.md): a rollback selects registry credentials that cannot pull (open).
- [task-56-rename-beside-removed-sibling](task-56-rename-beside-removed-sibling.md): a rename waits because of a removed sibling (open).
- [task-57-stopping-task-blocks-after-restart](task-57-stopping-task-blocks-after-restart.md): a stopping task blocked other writers after a restart.
- [task-58-stopped-job-counts-as-complete](task-58-stopped-job-counts-as-complete.md): a job that `docker stop` interrupts counts as complete (partly fixed).
- [task-59-driver-change-of-generated-volume](task-59-driver-change-of-generated-volume.md): a new driver for a generated volume stopped the service.
- [task-60-gate-in-own-mount-namespace](task-60-gate-in-own-mount-namespace.md): host-network tasks failed in an agent's own mount namespace.
- [task-61-siblings-wait-after-raise](task-61-siblings-wait-after-raise.md): after the raise, a service waited for another one of its deploy.
- [task-62-update-adopts-host-path-of-canary](task-62-update-adopts-host-path-of-canary.md): an update that adopts the host path of a removed canary waits (open).
- [task-63-gate-refuses-script-below-init](task-63-gate-refuses-script-below-init.md): the gate refused a script without `#!` below `--init`.
- [task-64-pending-creation-of-an-earlier-agent](task-64-pending-creation-of-an-earlier-agent.md): a pending request of an earlier agent fails a task (partly fixed).
- [task-65-rollback-restores-expired-token](task-65-rollback-restores-expired-token.md): the rollback of a stack deploy restored an expired registry token.
- [task-66-stopped-containerd-holds-tasks](task-66-stopped-containerd-holds-tasks.md): a worker whose containerd is stopped gets tasks (partly fixed).
- [task-67-containerd-outage-repeats-job](task-67-containerd-outage-repeats-job.md): a job that completes during an outage of containerd runs again (partly fixed).
- [task-68-adopted-dead-task-stays-running](task-68-adopted-dead-task-stays-running.md): a dead task stays running after a restart of its agent (partly fixed).
- [task-69-stopped-sibling-waits-after-raise](task-69-stopped-sibling-waits-after-raise.md): a stopped service that shared a volume waits after the raise (open).
- [task-70-move-counts-as-takeover](task-70-move-counts-as-takeover.md): a move beside a paused update counts as a takeover (partly fixed).
- [task-71-further-reader-misses-data](task-71-further-reader-misses-data.md): the second replica of a backup service reads an empty volume (open).
- [task-72-raise-requires-unused-volume](task-72-raise-requires-unused-volume.md): after the raise, a replica requires a volume that never existed (partly fixed).
- [task-73-job-runs-superseded-revision](task-73-job-runs-superseded-revision.md): new replicas of a job ran its superseded revision.
- [task-74-rollback-undoes-scale](task-74-rollback-undoes-scale.md): a rollback undid an acknowledged scale.
- [task-75-engine-restart-loses-exit-code](task-75-engine-restart-loses-exit-code.md): a job that fails during a restart of the engine counts as complete (partly fixed).
- [task-76-new-shared-volume-is-refused](task-76-new-shared-volume-is-refused.md): a second worker refuses a plugin's new shared volume (open).
- [task-77-plugin-error-drops-volume-label](task-77-plugin-error-drops-volume-label.md): a worker refuses its own volume after one error of the plugin (open).
- [task-78-engine-crash-leaves-incomplete-volume](task-78-engine-crash-leaves-incomplete-volume.md): a crash of the engine during the creation of a volume blocks its slot (open).
- [task-79-unsynced-volume-options](task-79-unsynced-volume-options.md): a power loss after the creation of a volume keeps the engine from starting (partly fixed).
- [net-1-rollback-takes-port](net-1-rollback-takes-port.md): an automatic rollback took the ingress port of another service.
- [net-2-host-port-without-task](net-2-host-port-without-task.md): an ingress port captured the host port of a service without a task.
- [net-3-outdated-endpoints](net-3-outdated-endpoints.md): an outdated endpoint led to another tenant's task.
- [net-4-kernel-wireguard-endpoints](net-4-kernel-wireguard-endpoints.md): a partition erased the endpoints of the kernel's WireGuard.
- [net-5-unready-tasks-displace-ready-ones](net-5-unready-tasks-displace-ready-ones.md): a scale-up beyond 64 tasks refused connections.
- [net-6-old-tasks-get-new-networks](net-6-old-tasks-get-new-networks.md): a change of networks or ports applies to the old tasks at once.
- [net-7-new-task-misses-service](net-7-new-task-misses-service.md): a new task could not resolve a service of its own deploy.
- [net-8-upstream-outage](net-8-upstream-outage.md): an outage of the upstream DNS server made service names fail.
- [net-9-stored-endpoints](net-9-stored-endpoints.md): the disk decided which endpoints a worker used.
- [net-10-task-addresses-on-large-networks](net-10-task-addresses-on-large-networks.md): task names and addresses fail on a large network.
- [net-11-resolved-names-leak](net-11-resolved-names-leak.md): resolved names leak until no name of a large network resolves.
- [net-12-copied-tunnel-key](net-12-copied-tunnel-key.md): a copied tunnel key gives a ready worker without a tunnel.
- [net-13-vxlan-after-flush](net-13-vxlan-after-flush.md): any host could inject VXLAN packets after a flush of the ruleset.
- [net-14-hostname-hides-names](net-14-hostname-hides-names.md): the hostname `tasks.db` hid the tasks of `db`.
- [net-15-closed-listener](net-15-closed-listener.md): a deploy captures a port that a process has just closed.
- [net-16-address-range-change](net-16-address-range-change.md): a change of the address range is incomplete.
- [net-17-vxlan-source-address](net-17-vxlan-source-address.md): a VXLAN device keeps an old source address.
- [net-18-virtual-address-reuse](net-18-virtual-address-reuse.md): a removed service's virtual address is reused at once.
- [net-19-blocked-tunnel-of-two](net-19-blocked-tunnel-of-two.md): a blocked tunnel does not impair one of two workers (open).
- [net-20-vxlan-on-one-machine](net-20-vxlan-on-one-machine.md): VXLAN between two workers of one machine carried no traffic.
- [net-21-runtime-copy-after-downgrade](net-21-runtime-copy-after-downgrade.md): the runtime copy of the endpoints outlives a downgrade.
- [net-22-ttl-during-upgrade](net-22-ttl-during-upgrade.md): a TTL in the range of the tags is refused during an upgrade.
- [net-23-table-replacement](net-23-table-replacement.md): an agent's restart refused or dropped connections.
- [net-24-dead-task-keeps-traffic](net-24-dead-task-keeps-traffic.md): the dead tasks of a stopped engine got traffic for 30 s.
- [net-25-tasks-on-several-networks](net-25-tasks-on-several-networks.md): an update that added a network emptied `tasks.NAME`.
- [net-27-hold-against-own-task](net-27-hold-against-own-task.md): a task on the host's network holds its port against its successor.
- [net-28-udp-responses](net-28-udp-responses.md): an update loses the responses to accepted UDP requests.
- [net-29-first-packet](net-29-first-packet.md): a new task could lose its first packets.
- [net-30-continued-update](net-30-continued-update.md): a continued update took the names and ports of running tasks away.
- [net-31-new-range-and-stopped-agent](net-31-new-range-and-stopped-agent.md): tasks in a new address range cannot reach those of a stopped agent.
- [net-32-undone-tunnel-change](net-32-undone-tunnel-change.md): undoing a change of the tunnel interrupts traffic (partly fixed).
- [net-33-helpers-in-earlier-mount-namespace](net-33-helpers-in-earlier-mount-namespace.md): helpers in an earlier mount namespace kept the tunnel down.
- [net-34-engine-listener-holds-host-port](net-34-engine-listener-holds-host-port.md): the engine's closed listener held a host port.
- [client-1-reads-without-quorum](client-1-reads-without-quorum.md): monitoring succeeded without a quorum.
- [client-2-stale-changed-since](client-2-stale-changed-since.md): a read with `changed_since` missed an acknowledged command.
- [client-3-mixed-stack-files](client-3-mixed-stack-files.md): concurrent stack deploys mixed their files.
- [client-4-operator-bounds](client-4-operator-bounds.md): concurrent `operator update` commands dropped a restriction.
- [client-5-proposal-status](client-5-proposal-status.md): `command status` called a proposal applied.
- [client-6-completed-replicas](client-6-completed-replicas.md): waits miscounted completed replicas.
- [client-7-abandoned-requests](client-7-abandoned-requests.md): abandoned requests filled a stream's slots.
- [client-8-discarded-result](client-8-discarded-result.md): one evicted result blocked a client.
- [client-9-superseded-update](client-9-superseded-update.md): a superseded update exited with 0.
- [client-10-reset-tags](client-10-reset-tags.md): `!reset` and `!override` were ignored in stack files.
- [client-11-mount-options](client-11-mount-options.md): `data:/data:readonly` gave a writable mount.
- [client-12-after-event-zero](client-12-after-event-zero.md): `after_event=0` returned the newest events.
- [client-13-late-command](client-13-late-command.md): a command applied after an outage, past its deadline (open).
- [client-14-cancel-unknown](client-14-cancel-unknown.md): the cancel of an applied command exited with 0.
- [client-15-container-log-gaps](client-15-container-log-gaps.md): a container's log lost short lines, and lines after a step of the clock.
- [client-15-followed-logs](client-15-followed-logs.md): `service logs --follow` skipped and repeated tasks.
- [client-16-slow-link](client-16-slow-link.md): a large listing was refused on a slow link.
- [client-17-small-faults](client-17-small-faults.md): eight small faults of the interfaces.
- [client-18-slow-log-relay-or-worker](client-18-slow-log-relay-or-worker.md): one manager made a log follower lose lines, and one worker withheld the others' logs.
- [client-19-moved-events](client-19-moved-events.md): `events verify` accepted moved events (partly fixed).
- [client-20-dry-run](client-20-dry-run.md): `DryRun` and `Execute` disagreed.
- [client-21-applied-without-receipt](client-21-applied-without-receipt.md): an outcome can be `applied` without a receipt (open).
- [client-22-removal-waits-by-name](client-22-removal-waits-by-name.md): `service rm` waited for whichever service had the name.
- [client-25-override-keeps-env-file](client-25-override-keeps-env-file.md): `environment: !override` keeps the variables of an earlier `env_file`, as it should.
- [client-26-preconditions-under-contention](client-26-preconditions-under-contention.md): simultaneous commands exhausted their attempts.
- [client-27-stopped-job-exits-zero](client-27-stopped-job-exits-zero.md): a job that was stopped before it completed exited with 0.
- [client-28-superseded-placement](client-28-superseded-placement.md): a superseded update of the placement exited with 0.
- [client-29-interrupted-global-job](client-29-interrupted-global-job.md): a global job whose task was stopped counted as complete.
- [client-30-short-clock-jump](client-30-short-clock-jump.md): a short clock jump blocked a gateway's commands.
- [client-31-live-task-shown-as-shutdown](client-31-live-task-shown-as-shutdown.md): `service ps` showed a live task as `shutdown`.
- [client-32-global-job-wait-misses-exchange](client-32-global-job-wait-misses-exchange.md): a global job's wait misses a drain.
- [client-33-reset-in-a-list](client-33-reset-in-a-list.md): `!reset` did not remove a key from a list.
- [client-34-second-stack-file-refused](client-34-second-stack-file-refused.md): the check for renames refuses an unrelated service (partly fixed).
- [client-35-port-variable-without-interpolation](client-35-port-variable-without-interpolation.md): `stack config --skip-interpolation` did not name a port that it could not parse.
- [client-36-wait-succeeds-on-stale-status](client-36-wait-succeeds-on-stale-status.md): a wait succeeded on a status from before an outage (partly fixed).
- [client-37-no-warning-of-down-workers](client-37-no-warning-of-down-workers.md): only removals and drains warned of tasks on down workers.
- [client-38-kept-connection-closed](client-38-kept-connection-closed.md): a client closed connections that it should have kept through a replacement.
- [tool-1-token-undoes-succession](tool-1-token-undoes-succession.md): a used token moved a worker back to its old cluster.
- [tool-2-honest-manager-accused](tool-2-honest-manager-accused.md): workers accused honest managers of forging orders.
- [tool-3-upgrade-host-port-outage](tool-3-upgrade-host-port-outage.md): the upgrade from 0.2.0 takes a host-mode port down.
- [tool-4-upgrade-forgets-pulls](tool-4-upgrade-forgets-pulls.md): after an upgrade, a service could not restart from its own image.
- [tool-5-unconfigured-interface](tool-5-unconfigured-interface.md): an agent's crash leaves a container without a network.
- [tool-6-two-unreadable-secrets](tool-6-two-unreadable-secrets.md): the procedure for a new recovery key took a service down.
- [tool-7-unreadable-secret](tool-7-unreadable-secret.md): `stack deploy` called an unreadable secret unchanged.
- [tool-8-level-1-completions](tool-8-level-1-completions.md): the raise from level 1 marked completed replicas as failed (partly fixed).
- [tool-9-restored-task-ids](tool-9-restored-task-ids.md): two restores of one backup used the same task IDs (partly fixed).
- [tool-10-keys-bound-last](tool-10-keys-bound-last.md): a failed `manager init` can be repeated.
- [tool-11-missing-alerts](tool-11-missing-alerts.md): no alert fired for a global service that was down.
- [tool-12-replacement-on-full-disk](tool-12-replacement-on-full-disk.md): a manager's replacement took down a worker with a full disk.
- [tool-13-interrupted-join](tool-13-interrupted-join.md): an interrupted join lost the enrolment.
- [tool-14-downgrade-after-drain](tool-14-downgrade-after-drain.md): a drained worker that returns to 0.2.0 starts no container.
- [tool-15-raise-narrows-prefix](tool-15-raise-narrows-prefix.md): the raise narrowed a prefix without an event (partly fixed).
- [tool-16-hung-manager-disk](tool-16-hung-manager-disk.md): A manager with a hung disk stayed ready and `voting`.
- [tool-17-salvage-with-lagging-survivor](tool-17-salvage-with-lagging-survivor.md): a salvage was refused if one survivor had been offline.
- [tool-18-restore-resumes](tool-18-restore-resumes.md): a restore that is killed between its files resumes.
- [tool-19-salvage-in-new-epoch](tool-19-salvage-in-new-epoch.md): a salvage failed before a new epoch had a certificate.
- [tool-20-salvage-in-mixed-cluster](tool-20-salvage-in-mixed-cluster.md): a salvage fails if one survivor runs 0.3.0.
- [tool-21-killed-init](tool-21-killed-init.md): a killed `quorate init` did not resume.
- [tool-22-silent-refusal-of-succession](tool-22-silent-refusal-of-succession.md): workers refused a succession without a message.
- [tool-23-salvage-with-client-in-next-epoch](tool-23-salvage-with-client-in-next-epoch.md): a salvage was refused if only the client had stored a reconfiguration.
- [tool-24-join-during-raise](tool-24-join-during-raise.md): a worker that joined during the raise to level 4 was told to upgrade.
- [tool-25-return-to-the-third-release](tool-25-return-to-the-third-release.md): at level 2, one rejected command kept a manager from returning to 0.3.0 (partly fixed).
- [tool-26-restore-onto-older-managers](tool-26-restore-onto-older-managers.md): two releases computed different first states in a restore.
- [tool-27-delayed-replacement](tool-27-delayed-replacement.md): a delayed `manager replace` began to replace the wrong manager (partly fixed).
- [sec-1-key-prefix](sec-1-key-prefix.md): a join token cut a worker off from its networks.
- [sec-2-read-only-root-bind](sec-2-read-only-root-bind.md): a read-only bind mount could write into other containers (partly fixed).
- [sec-3-cached-private-image](sec-3-cached-private-image.md): a team without credentials ran another's cached private image.
- [sec-4-stated-runtime](sec-4-stated-runtime.md): one worker key turned every update of a stand-in fleet into containers.
- [sec-5-key-constraints](sec-5-key-constraints.md): a move, a rebalance or an automatic rollback left a key's constraints.
- [sec-6-quota-gaps](sec-6-quota-gaps.md): a key could exceed its quotas.
- [sec-7-rights-of-a-removed-key](sec-7-rights-of-a-removed-key.md): rights outlasted a removed key (partly fixed).
- [sec-8-earlier-token](sec-8-earlier-token.md): an earlier token enrolled a removed worker again.
- [sec-9-rejection-hides-value](sec-9-rejection-hides-value.md): a rejection event holds no value of an environment variable.
- [sec-10-events-follow-name](sec-10-events-follow-name.md): a new key read the events of a removed operator.
- [sec-11-rejections-name-services](sec-11-rejections-name-services.md): rejections named other teams' services.
- [sec-12-unspecified-dns-address](sec-12-unspecified-dns-address.md): `--dns 0.0.0.0` reaches the worker's loopback.
- [sec-13-removal-needs-budget](sec-13-removal-needs-budget.md): an administrator without event budget could not approve a removal.
- [sec-14-streams-without-budget](sec-14-streams-without-budget.md): a deployer can flush three event streams (open).
- [sec-15-orders-of-a-replaced-set](sec-15-orders-of-a-replaced-set.md): orders of a replaced manager set stay valid for one lease (open).
- [sec-16-policy-change-escapes-quota](sec-16-policy-change-escapes-quota.md): a change of the update policy took second tasks out of the quota.
- [sec-17-paused-update-names-another-service](sec-17-paused-update-names-another-service.md): a paused update named a service outside the reader's prefix.
- [test-1-catch-up-on-wall-time](test-1-catch-up-on-wall-time.md): a test of catch-up depended on the machine's speed.
- [test-3-engine-pause](test-3-engine-pause.md): a test read from an engine that had not yet paused.
- [test-3-floods-share-cores](test-3-floods-share-cores.md): the floods failed beside other packages' tests.
- [test-3-free-port-twice](test-3-free-port-twice.md): a test of health checks could give two tasks one port.
- [test-3-random-seeds](test-3-random-seeds.md): property tests drew a new seed in each run of CI.
- [test-3-rebinding-on-wall-time](test-3-rebinding-on-wall-time.md): the test of kept connections depended on the machine's load.
- [test-3-slow-links-on-wall-time](test-3-slow-links-on-wall-time.md): the test of a deploy on slow links depended on the machine's load.
- [test-4-richer-histories](test-4-richer-histories.md): The generated histories lacked what broke.
- [test-5-allocation-bound-and-retry](test-5-allocation-bound-and-retry.md): a bound on allocations had been loosened, and a retry had no count.
- [test-5-unready-tasks-first](test-5-unready-tasks-first.md): the check of "unready tasks first" had been loosened.
- [test-5-stalls-depose-leaders](test-5-stalls-depose-leaders.md): short stalls depose honest leaders (open).
- [test-6-vacuous-checks](test-6-vacuous-checks.md): some checks can pass without testing (partly fixed).
- [test-7-window-oracle](test-7-window-oracle.md): the simulator's check of the window raised a false alarm.
- [test-7-returning-worker](test-7-returning-worker.md): the operator histories raised a false alarm, and the fault matrix was old.
- [test-8-forger-equivocates](test-8-forger-equivocates.md): the takeover test's attacker equivocated by accident.
- [test-9-fake-manager-stream](test-9-fake-manager-stream.md): a fake manager could relay a log before it had stored its stream.
- [test-10-race-detector-crash](test-10-race-detector-crash.md): the race detector crashed in a test of the client.
- [client-include-declarations](client-include-declarations.md): `include` replaced volumes, networks and secrets.
- [client-restated-network](client-restated-network.md): `service update` flags dropped restrictions.
- [client-targets-of-removed-service](client-targets-of-removed-service.md): Prometheus kept the targets of a removed service.
- [process-orphaned-secrets](process-orphaned-secrets.md): Secrets of a process that never started stayed in memory.
- [pull-queue-message-lost](pull-queue-message-lost.md): A pull in the engine's queue timed out.

## Old terms and paths

Entries from before the [reorganization](code-layout.md) use these terms. The [glossary](../docs/internals/glossary.md) defines the current ones.

| in older entries | today |
| --- | --- |
| liar; lie | faulty or Byzantine manager; behavior |
| fact | task status update |
| order (to a worker) | assignment update |
| answer | response |
| handover; newcomer | reconfiguration; learner |
| silent, silence; heard | unresponsive, heartbeat timeout; last seen |
| victim; culprit | target; faulty signer |
| obstructor | a manager with an omission fault |
| standing | membership status |
| offense; probation; judge | violation; observation period; evaluate |
| world; tactic | simulator; strategy |
| part (of the lab) | component |
| review (of a service) | reconcile |
| currency | freshness |
| mark (of a manager) | the high-water mark of release 0.1.0, which the signing journal replaced |
| the first release, the previous release, `741d9ee` | release 0.1.0 |

| old path | today |
| --- | --- |
| `audit`, `model`, `mutations` | the same names in `internal/verify` |
| `internal/lab`, `simulation`, `testcluster`, `dockertest`, `release`, `fuzzing` | the same names in `internal/verify` |
| `internal/architecture`, `install`, `invariants`, `takeover`, `timings` | the same names in `internal/e2e` |
| `internal/cli`, `compose`, `dashboard`, `gateway`, `localhttp` | the same names in `internal/frontend` |
| `internal/bootstrap`, `devcluster` | the same names in `internal/cluster` |
| `internal/link`, `transport`, `directory`, `tasklog`, `apijson` | the same names in `internal/wire` |
| `internal/orderdelta` | `internal/wire/delta` |
| `internal/taskspec`, `registry` | the same names in `internal/spec` |
| `internal/wait`, `coroutine` | the same names in `internal/async` |
| `internal/keystore` | `internal/storage/keystore` |
| `internal/state/fleet` | `store`, `scheduler`, `orchestrator`, `query` and `snapshot` in `internal/state` |
| `internal/worker/guard.go`, `overlay`, `discovery` | `guard` and `network` in `internal/worker` |
| the messages of managers and workers in `api` | `peerpb`, `statepb`, `workerpb` and `streampb` in `internal/wire` |
| `internal/require` | the library testify |
