# LOSS-81: a prune after a stop of the holder deleted external and migrated volumes (inherent)

**Found** as a stated limit of the fourth fix of [LOSS-13](loss-13-pruned-volume.md).

**How it showed.** `docker stop $(docker ps -q)` and `docker system prune --volumes` deleted the data, unless the agent's check every 15 s came between them. The instance of an external volume then stayed `ready`.

**Cause.** The only protection was a container, and a manual stop disables its restart policy.

**What the engine does,** in the source of 20.10.24. A prune removes each local volume without options and without a container. The removal resolves the links in the path of `_data`, fails if the
result is outside `ROOT/volumes`, and otherwise deletes recursively.

| Option | Outcome |
| --- | --- |
| A second bind mount, or hard links | The deletion is recursive, and links miss later files. |
| Creating the volume again with an option | It needs a moment without a container, which a running database never has. |
| Exchanging `_data` with a link to `ROOT/quorate-volumes/NAME` | Built, and reverted (9c95aa84). The engine refused every prune and removal without a container or an agent, and tasks continued. But an existing backup of `ROOT/volumes` would save only the link, without an error. |
| A rename into the store | The same, and the store is often on another disk. |
| Restarting the holder at its `die` event | That races with the prune. |
| **A holder that ignores its stop signal, and is replaced at the `kill` event** | `docker stop` returns only when another holder runs. |

**Fix.** The last option. The marker of an external volume also records that it has the local driver, so its absence is certain, and makes the instance `lost`.

**Cost.** A shutdown of the engine without live restore waits 5 s for the holder.

**What is inherent.** The engine owns these volumes, and a container is the only reference that it respects. Root can remove that reference: while no agent runs, with `docker kill`, `docker rm -f` or
`docker stop -t 0` just before the prune, or if the engine needs over 5 s to start a holder. The instance is then `lost`, unless someone creates a volume of that name before the agent looks. Only data in the store is safe from that.

**Second reader** (a model). The argument holds for an agent that leaves the engine's layout as it is, and the link in the table was a real attempt at the alternative. Two further options failed on Docker 20.10.24: creating the existing volume
again with an option changes nothing, and with an immutable volume directory the prune still deletes the files in `_data`.

**Tests.** `TestDockerPruneKeepsAMigratedVolumeUntilItsDeletion`, `TestDockerRemovedExternalVolumeIsMissing` and, in a cluster, `TestPruneKeepsAnExternalVolumeUntilTheClusterReleasesIt`. They ran on Docker 20.10.24 only.
