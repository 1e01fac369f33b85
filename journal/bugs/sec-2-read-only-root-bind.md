# SEC-2: a read-only bind mount could write into other containers (open below level 5)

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

**What remained:** A grant for `/proc` or `/run` itself. Requiring `bind:` for them would also allow a writable `/proc`, and hiding their content would break
the programs that mount them.

**Second attempt:** These variants of a read-only bind of `/proc` ran on Docker 20.10 with runc 1.1.5. None was adopted.

| Variant | Write through `/proc/PID/root` | What monitoring loses |
| --- | --- | --- |
| Drop one default capability, so that the kernel's ptrace check fails | Refused for a default container, but not for one with `--cap-drop ALL` | `/proc/PID/io` |
| Bind a copy of the mount that has `nosymfollow` | Succeeds, because the read-only remount clears the option | Nothing |
| The same, read-only only on the host | Refused | `/proc/net` and `/proc/self`, which are links |

The manual's exporter also has `host-pid`, with which the write succeeded without any bind mount. No variant was tried for `/run`: programs mount it for its sockets,
and those are what gives the access.

**Second fix:** The mount cannot be made harmless, so the grant must say what it gives. From feature level 5, a read-only bind at or below `/proc`, `/run` or `/dev/shm`, their usual
aliases, or of a path that ends in `.sock` needs `bind-host-control:PATH` or `bind:PATH`, and `bind-read-only:` for such a path is rejected. The managers see only the text of a path.
So the worker refuses any other source that resolves to a socket, or to anything but a regular file in those directories, and hides the engine's socket in its own directory too.

The raise renames every such permission, with an event and a warning in its plan. Each grant then covers exactly the specs that it covered, so no task stops and every rollback still works.
Dropping the unused ones was rejected: a grant may precede its service, or cover an earlier revision.

**Tests:** `TestReadOnlyGrantGivesNoControlOfTheHost`, `TestRaiseRenamesReadOnlyGrantsThatControlTheHost` and, on a real engine, `TestDockerReadOnlyBindOfAnAliasGivesNoAccessToOtherContainers`.

**Limit:** Another program's socket inside a read-only directory elsewhere can still be used, and so can a copy of `/proc` that the host's administrator has mounted elsewhere.

For the grants below level 5, `TestDockerReadOnlyBindOfProcGivesNoAccessToOtherContainers` is expected to fail.
