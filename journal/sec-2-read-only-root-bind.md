# SEC-2: a read-only bind mount could write into other containers

**Found by:** an independent tester of containers (a model).

**How it showed:** With only `bind-read-only:` of a directory that holds the engine's data, a container created a file in the root file system of a
later one.

**Cause:** The engine gives such a source slave propagation and refuses a private one, so later mounts arrived writable. A bind of `/` also had the
engine's socket, and the links in `/proc` to each container's root.

**Fix:** The driver passes the source as a symbolic link, which keeps the mount private. The engine's reason, that a recursive mount would hold other
containers' file systems, does not apply: the driver mounts each submount by itself, and skips those. `/run`, `/dev/shm`, `/proc` and the engine's
socket are hidden below a read-only source. Refusing the mount would have stopped every exporter of host metrics, and masking only the engine's
directory would have left later disks writable.

**Test:** `TestDockerReadOnlyBindMountGivesNoAccessToOtherContainers`, on a real engine.

**Cost and limits:** A container no longer sees a disk that is mounted after its start. One that reads `/proc` or `/run` through a bind of `/` needs a
mount and a grant for that path. Other sockets in a read-only mount can still be used, since Linux has no mount option against that. Running
containers keep their mounts until they are replaced.

**What remains:** A grant for `/proc` or `/run` itself. Requiring `bind:` for them would also allow a writable `/proc`, and hiding their content would break
the programs that mount them.
`TestDockerReadOnlyBindOfProcGivesNoAccessToOtherContainers` is expected to fail.
