# Running every tester's reproduction on level 6

Independent testers (models) wrote scripts for the bugs of releases 0.2.0 to 0.5.0. Each runs the real programs in namespaces of its own, and exits with 1 while its bug exists, 0 without it, and 2 if its setup fails.
The scripts are not in the repository. 333 of them ran on a build of level 6, on a busy machine with 32 cores and Docker 20.10.24. A second reader (a model) then examined each that had not exited with 0, and ran the adapted ones on d83aa225
unless the text says otherwise. A result is one or two runs, so a race can have been missed.

| Result of the unchanged script | Count |
| --- | ---: |
| Exit code 0 | 294 |
| Exit code 0 once its images were built | 7 |
| A bug that has been fixed since | 4 |
| Exit code 0 after an adaptation | 17 |
| An open bug or a documented limit | 7 |
| Not run, or not examined here | 4 |

No script showed a new bug. A variant that the reader wrote did: [LOSS-113](bugs/loss-113-successor-drops-image-volume.md).
The run omitted the random histories, and a few scripts of outages and of documented limits.

## Bugs and limits

| Script | Result |
| --- | --- |
| `limits/high-priority-waits-for-sweep`, `orchestration/preemption-stops-unnecessary-victims`, `orchestration/larger-container-preempts-nothing`, `orchestration/rebooted-region-gets-no-replicas-back` | TASK-205, TASK-206, TASK-208 and TASK-210. All four exit with 0 on 310659ae. |
| `contracts/log-cache-ignores-limits` | [TASK-215](bugs/task-215-log-cache-ignores-limits.md). |
| `networks/new-client-misses-stopped-agent` | [NET-98](bugs/net-98-new-client-misses-stopped-agent.md). |
| `operator/port-handover-is-silent` | [CLIENT-75](bugs/client-75-port-handover-is-silent.md). |
| `operator/engine-reports-no-network-traffic` | [NET-39](bugs/net-39-names-differ-from-docker.md). |
| `operations/level1-raise-reruns-job` | [TOOL-8](bugs/tool-8-level-1-completions.md). From 0.1.0, 310659ae refuses the raise, and names the job. |
| `leads/known-9-command-applies-past-deadline` | [CLIENT-13](bugs/client-13-late-command.md), which is inherent. |
| `leads/known-21-verify-accepts-moved-events` | [CLIENT-19](bugs/client-19-moved-events.md), which is inherent. |
| `engines/containerd-store-disk-is-not-watched`, `engines/containerd-store-stalled-pull`, `engines/containerd-store-queued-pull` | Not run, because they need Docker 29. [TASK-88](bugs/task-88-containerd-image-store.md) has Go tests. |
| `history/trunk-cuts-evict-healthy-worker` | Its setup failed, because the worker did not use all four concentrators. Not examined here. |

## Adapted scripts

The adaptations for level 5 had had no second reader, and their copies were lost. The reader wrote these from the originals, and all exit with 0. Each keeps its trigger and its bound, unless the verdict says otherwise.
None was run on a release that has its bug, because most need the store or a raise to level 6.

| Script | Why it failed | Adaptation | Verdict |
| --- | --- | --- | --- |
| `containers/rename-back-uses-stale-volume` | It copied the engine's volume by hand. | It uses `volume move`, and requires an outdated copy on the first worker. | As strict. The task had all 20 records. |
| `containers/moved-then-wiped-directory` | Its `service move` was rejected, probably by [TASK-229](bugs/task-229-move-to-new-worker-is-rejected.md), and it read the engine's directory. | It runs once with the old store and no move, and once with a new store and the move. | Stricter. Both need two starts, no overlap and at most one container. |
| `containers/unconfirmed-start-is-not-pinned` | No task starts after the pause of its engine. | A silent registry delays the start. | As strict. It requires an assigned task without a container at the partition. |
| `containers/documented-move-is-refused` | It followed the steps of level 4. | It uses `node drain --move-volumes`. | Stricter. It counts the records. |
| `leads/prune-reruns-completed-job` | It read the engine's directory. | It reads the store. | As strict. |
| `leads/level2-backup-loses-volume` | It raised to level 3, and took the holder for a task. | It restarts all nodes together, raises to level 6, and runs `restore finish`. | As strict, from 0.2.0 and from 0.4.0. |
| `orchestration/raise-makes-snapshots-diverge` | Its worker reached a third manager through another. | That worker runs 0.4.0, and the raise goes to level 6. | As strict. The state still had the container task at the raise. |
| `operations/upgrade-forgets-own-pulls`, `operations/raise-narrows-prefix-silently` | They got 0.4.0 in place of 0.2.0. | They upgrade from 0.2.0, all nodes together, to level 6. | As strict. |
| `operations/upgrade-host-port-outage` | The same. | It upgrades from 0.4.0. The port was down for 0.3 s on each worker. | Weaker. From 0.2.0 the port is not served after the upgrade (310659ae), as [the manual](../docs/operations.md#from-earlier-releases) says. |
| `stalls/per-slot-volumes-stop-commits` | The stack of 110 services is rejected, and so are 25 (310659ae). | It deploys 13, and the whole stack at level 4. The longest gaps were 0.5 and 1.4 s. | As strict at level 4. The sizes from 14 to 24 were not tried. |
| `stalls/forced-removal-stops-commits` | 30,000 replicas of one local volume are rejected. | The volumes are shared, or the level is 4: gaps of 0.4 and 1.0 s. | As strict at level 4. |
| `engines/image-platform-is-ignored` | Only the engine pretended to have another architecture. | The agent is built to state it too. | As strict, but that agent is a patched build. |
| `networks/kernel-wireguard-loses-endpoints` | QEMU was not installed. | The guest also retries the start of its engine, and has longer to join. | As strict. `networks/kernel-wireguard-pair-stays-apart` passed too. |
| `contracts/prometheus-guide-scrapes-worker-port` | It embeds the guide's rules from before [CLIENT-82](bugs/client-82-guide-scrapes-worker-port.md). | It has the current rules. | As strict. |
| `operator/architecture-constraint-is-rejected` | It started no worker, which the build of its images needs. | It starts one. | As strict. |
| `access/known-17-log-grant` | An internal type has changed. | It uses the new type. | As strict. The grant is refused because another key presents it. |

**Five scripts exit with 0 without seeing the data.** `containers/global-rename-two-writers`, `containers/rename-after-other-mounter-two-writers`, `containers/engine-restart-during-starts`, `leads/renamed-container-two-writers` and
`leads/unknown-mount-option-is-writable` look for a file in the engine's volume directory, which no longer has the data. They are among the 294. Their adapted copies read the store, fail their setup if it lacks the data, and pass.

`leads/outage-expires-stop-wait` also passes if it allows no overlap. The two scripts in `reports/` that read a dry run pass with the values shown. `outages/execution-panic` passes unchanged, with both triggers.

## The run on level 5

A tester (a model) ran 256 scripts on ec8d16c5, and 223 exited with 0 unchanged. That run found [NET-79](bugs/net-79-map-used-as-set.md), TASK-229 and [HALT-127](bugs/halt-127-large-stack-of-volumes.md).

It also found [HALT-124](bugs/halt-124-two-managers-rejoin.md). `history/known-rejoin-tie` deletes one manager's journal, lets another equivocate for 3 s, and restarts the latter with the honest program, up to 20 times.
Commits stopped in 6 of 11 runs, and in 1 of 5 on release 0.4.0. In all the failures that were examined, two managers were rejoining. The script passed on level 6, but that build had the fix that has since been undone.
