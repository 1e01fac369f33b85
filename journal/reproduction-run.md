# Running every tester's reproduction on level 5

Independent testers (models) wrote 256 scripts for the bugs of releases 0.2.0 to 0.4.0. Each runs the real programs in namespaces of its own, and exits with 1 while its bug
exists, 0 without it, and 2 if its setup fails. The scripts are not in the repository. A tester (a model) ran them on ec8d16c5, about 13 at a time, on a shared machine with 32 cores and a load
average of 100 to 420. The engine was Docker 20.10.24. Unless a row says otherwise, a result is one run, so a race can have been missed.

| Result of the unchanged script | Count |
| --- | ---: |
| Exit code 0 | 218 |
| Exit code 0 when repeated | 5 |
| A new bug, now fixed | 2 |
| Exit code 0 after an adaptation | 16 |
| An open bug or a documented limit | 12 |
| Not run | 3 |

No script showed lost data or two writers of a volume. The 91 scripts for lost data and the other worst bugs ran again on f0479d3e, with their adaptations, and all exited with 0.
`scripts/reproduce` gave its one expected failure, TOOL-8.

## The new bug

`networks/kernel-wireguard-loses-endpoints` failed in its setup, because the router's table did not load on Linux 6.1: [NET-79](bugs/net-79-map-used-as-set.md). `networks/kernel-wireguard-pair-stays-apart` needs the
same table, but its first run ended earlier, when the emulated engine timed out. Both pass with the fix, and with a guest that retries the start of its engine.

## Open bugs and documented limits

| Script | Result |
| --- | --- |
| `outages/degraded-links` | [HALT-17](bugs/halt-17-slow-and-lossy-links.md). At 30% loss, 42 of 45 commands applied, the slowest after 14.6 s. The control passed. |
| `operator/engine-reports-no-network-traffic` | [NET-39](bugs/net-39-names-differ-from-docker.md). |
| `operations/level1-raise-reruns-job` | [TOOL-8](bugs/tool-8-level-1-completions.md). The raise is refused, and names the job. |
| `history/known-rejoin-tie` | The limit of [HALT-9](bugs/halt-9-rejoin-tie.md); see below. |
| `leads/known-12-eviction-after-outage` | In 1 of 9 outages, the second block after the outage evicted four workers that had returned. That matches the remainder of [TASK-7](bugs/task-7-eviction-after-outage.md), but the time of that block's proposal was not recorded. |
| `leads/known-9-command-applies-past-deadline` | [CLIENT-13](bugs/client-13-late-command.md), which is inherent. |
| `leads/known-21-verify-accepts-moved-events` | [CLIENT-19](bugs/client-19-moved-events.md), which is inherent. |
| `outages/outage-stops-restarts` | By default nothing restarts without a quorum. With `--offline-restart process` the crashed and unhealthy tasks did. None does after a reboot, as [Services](../docs/services.md#outages-of-a-region) says. |
| `leads/known-22-late-failure-exits-zero` | A service that is no job can fail after its [wait](../docs/cli.md) has ended. |
| `leads/known-22-job-wait-fails-before-retry` | A job's wait ends 12 s after its first failure, unless it has `--restart-max-attempts`. |
| `access/known-17-restore` | A [restore](../docs/operations.md#restore) returns to the backup's operators. |
| `access/known-18-occupied-ports` | The first service that publishes a port holds it. |

**The rejoin.** That script deletes one manager's journal, lets another equivocate for 3 s, and restarts the latter with the honest program, up to 20 times. Commits stopped in 6 of 11 runs, and in 1 of 5 on
release 0.4.0. Of the runs that were simultaneous, 1 of 3 failed on each. The control passed. None of the six failures that were examined was a tie: two managers were rejoining.
The faulty program signs skip votes that its journal lacks. A peer shows it one at its next start, and the check of [HALT-10](bugs/halt-10-rolled-back-image.md) then makes it rejoin too.
A build that printed those signatures showed such a skip vote in all 8 cases. This is a faulty manager beside a lost journal, which [needs a salvage](../docs/security.md#limits).

## Adapted scripts

Only the tester who adapted these has checked that they are as strict as before.

| Script | Why it failed | Adaptation |
| --- | --- | --- |
| `containers/rename-back-uses-stale-volume` | It copied the engine's volume by hand. | It uses `volume move`. |
| `containers/moved-then-wiped-directory` | Its `service move` failed. | The agent keeps its store, and needs no move. |
| `containers/unconfirmed-start-is-not-pinned` | The task did not start after its engine had been paused. | A silent registry delays the start instead. |
| `leads/prune-reruns-completed-job` | It read the engine's volume directory. | It reads the store. |
| `leads/level2-backup-loses-volume` | A restored cluster starts no task with a volume until `restore finish`. | It raises to level 5, and runs that command. It also passes from 0.4.0. |
| `leads/outage-expires-stop-wait` | It counted 2 s of its own CLI calls as an overlap. | It looks for the old process first, and allows no overlap. |
| `operations/raise-narrows-prefix-silently` | The raise to level 3 is refused. | It raises to level 5. |
| `operations/upgrade-host-port-outage` | The network of a container of 0.2.0 is no longer converted, as the changelog says. | It upgrades from 0.4.0. |
| `orchestration/raise-makes-snapshots-diverge` | Its worker did not go down, because an agent can now reach a manager through another. | That worker runs 0.4.0, and the raise goes to level 5. |
| `stalls/per-slot-volumes-stop-commits` | The stack of 110 services is rejected. | It deploys 12, the largest accepted size that it tried, and the whole stack at level 4. The longest gaps were 4.4 and 4.1 s, of which 0.6 and 1.2 s were CPU time. |
| `stalls/forced-removal-stops-commits` | 30,000 replicas of one local volume are rejected. | The volumes are shared, or the level is 4: gaps of 1.4 and 2.9 s. |
| `engines/image-platform-is-ignored` | Only the engine pretended to have another architecture. | The agent is built to state it too. |
| `outages/execution-panic` | The line at which it injects a panic has changed. | It uses the new line. Both triggers pass. |
| `reports/braces-in-default-corrupt-value`, `reports/stack-config-output-loses-dollar-signs` | A dry run hides values. | They pass `--show-values`. |
| `access/known-17-log-grant` | An internal type has changed. | It uses the new type. |

**Five scripts passed without testing anything.** `containers/global-rename-two-writers`, `containers/rename-after-other-mounter-two-writers`, `containers/engine-restart-during-starts` and
`leads/renamed-container-two-writers` looked for a second writer's marker in the engine's volume directory, which no longer has the data. `containers/documented-move-is-refused` followed the
steps of level 4, and did not count the records. The first four now require the data in the store, and the fifth uses `node drain --move-volumes`. All five pass.
For a moment after a new worker is `ready`, the cluster lacks its store, and rejects a move to it, so two scripts wait first.

## Repeated and omitted scripts

| Script | Reason |
| --- | --- |
| `clients/concurrent-stack-deploys-mix-files`, `clients/concurrent-operator-updates-drop-bounds` | They exceeded their 170 s at a load average of about 400, and took 90 s when repeated. |
| `leads/known-4-stale-lease-report-stops-tasks` | The lab had not been built. |
| `operator/architecture-constraint-is-rejected`, `operator/dry-run-prints-environment-values` | Their images had not been built. |
| `engines/containerd-store-disk-is-not-watched`, `engines/containerd-store-stalled-pull`, `engines/containerd-store-queued-pull` | Not run. They need Docker 29, and a module that it depends on was unavailable. [TASK-88](bugs/task-88-containerd-image-store.md) has Go tests. |

A reviewer's two patches with Go tests for release 0.3.0 were not applied.
