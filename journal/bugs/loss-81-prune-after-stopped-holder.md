# LOSS-81: a prune after a stop of the holder deleted external and migrated volumes

**Found by** the author of the holder (a model), as a limit of the fourth fix of [LOSS-13](loss-13-pruned-volume.md).

**How it showed.** `docker stop $(docker ps -q)` and `docker system prune --volumes` deleted the data, if the agent's check every 15 s did not come between them. The instance of an external volume then stayed `ready`.

**Cause.** The only protection was a container, and a manual stop disables its restart policy.

**What the engine does,** in the source of 20.10.24 and 29. A prune removes each local volume without options and without a container. The removal resolves the links in the path of `_data`, fails if the
result is outside `ROOT/volumes`, and otherwise deletes recursively.

| Option | Outcome |
| --- | --- |
| A second bind mount, or hard links | The deletion is recursive, and links miss later files. |
| The event stream | It shortens the interval, and does nothing while no agent runs. |
| A holder that ignores its stop signal | It delays the engine's shutdown, and `docker kill` still ends it. |
| Creating the volume again with an option | It needs a moment without a container, which a running database never has. |
| A rename into the store | The store is often on another disk, and its move or loss would take a user's external volume along. |
| **A rename to `ROOT/quorate-volumes/NAME`, with a link at `_data`** | The engine refuses every removal, without a container or an agent. |

**Fix.** One `RENAME_EXCHANGE` swaps the directory with the link, so no crash leaves the mount point without the data, and running tasks continue. `quorate volume rm` swaps them back.
The engine seeds an empty volume with `lchown`, which would change the link, so the driver swaps an empty one back while it creates a container. The marker of an external volume now
records that it has the local driver, so its absence makes the instance `lost`.

**Cost.** A backup of `ROOT/volumes` that follows no links must add `ROOT/quorate-volumes`.

**What is inherent.** The rename is impossible if `ROOT/volumes` is a mount of its own, because every path on it is then within the engine's reach; if the file system lacks `RENAME_EXCHANGE`; or if the agent
may not write `ROOT`. Copying instead would need a stop of the tasks, and room. The agent then logs a warning, and only the holder protects the volume. A volume is also unprotected until
its worker has its marker. If it is deleted, the instance is `lost`, unless someone has created an empty volume of that name before the agent looks.

**Tests.** `TestDockerMigratedVolumeOutlastsAPruneWithoutItsHolder`, `TestDockerSeedsAndProtectsAnEmptyExternalVolume`, `TestDockerRemovedExternalVolumeIsMissing` and, in a cluster,
`TestPruneKeepsAnExternalVolumeUntilTheClusterReleasesIt`. They ran on Docker 20.10.24 only.
