# Defaults that lost or exposed data

## Problem

The manual listed five caveats under default settings. These are choices between behaviors, so each option was judged by the cases that it gets wrong.

## An image's volumes

PostgreSQL without a mount lost its data at every crash and update, because the engine gives each container a new volume for a `VOLUME` path.

| Option | Verdict |
| --- | --- |
| Refuse the deploy until the operator chooses | `service create redis` would fail. |
| The worker keeps the volume for the slot | Nothing pins the slot, so old data could return after two moves. |
| The worker reports its image's volumes | A faulty worker could pin any slot. |
| **The client adds a named volume for each slot** | Chosen. It already asks the registry for the digest, and the signed spec says what is kept. |

Adding a mount replaces the task, so doing it in an unchanged redeploy would itself have lost the data. It happens only with a new image or a removed
mount, which also keeps the extra requests off Docker Hub's pull limit. The price is that a cache from such an image blocks a drain until its path is
declared disposable. An anonymous volume at another path, such as `/app/node_modules`, stays disposable, since keeping it would run old code.

## One name, several tasks

A backup job that named its database's volume could run on any worker, and save an empty directory with exit code 0. A new slot now follows another
service's named volume. [The first design](volume-affinity.md) rejected that for host paths such as `/var/log`, which still draw nothing.
Services of one stack are placed before any start is confirmed, so the index of live tasks also has a key for each volume. The stack deploys constrained
services first, then writers, then readers.

**Wrong guess: that all replicas should follow.** A reader's second replica would then have drawn the database's second replica onto the first one's
directory. Only readers follow beyond the first slot.

For replicas, no rule is right for all programs: web servers share an upload directory, and two PostgreSQL servers corrupt theirs.

| Option | Verdict |
| --- | --- |
| One writer of a local volume on each worker, always | It breaks ordinary stacks on few workers. |
| A volume for each slot | Existing data would no longer be found. |
| **One for each worker if the image declares the path, unless the spec states a limit** | Chosen. The image thereby says that the path is a server's own. |

A volume with the scope `shared` exists for several writers, so all replicas still write it.

## A late crash

A server that crashed after 2 s gave exit code 0, where an update to the same spec failed. Every deploy and scale-up now waits for the monitor period.
My first version did so only for the first tasks of a spec, but a repeated deploy could then find a crash loop between two exits, and succeed.
No wait can cover every later crash, so the period is the operator's setting.

## Sockets in a read-only bind

`connect` ignores a read-only mount, so `bind-read-only:/` reached the engine's socket.

| Option | Verdict |
| --- | --- |
| An overlay, whose inodes are not the sockets' | Changes of the lower directory are undefined, and `/proc` and `/sys` do not work. |
| An ID-mapped mount, or a seccomp filter | The engine offers no such mount, and a filter cannot see the path. |
| A mount of `/dev/null` on each socket | Tried first. A socket that vanished before the start failed the task. |
| **The engine's `MaskedPaths`, and a grant for paths that are mounted for their sockets** | Chosen. Setting it replaces the engine's own list, so the driver reads that from a container that never starts. |

`/run` is hidden as a whole, because a service that binds its socket again removes the mask of a single file. Elsewhere such a socket reappears, as does
one of another network namespace. Linux has no mount option that prevents it.

The test failed once in 27 runs, and its output was lost. Two causes fit: a parallel test's mount below `/` vanished before the start, or one pass over
`/proc/net/unix` skipped the socket. The test now runs alone, and the driver reads the table twice. A mount that vanishes still fails the task, which restarts.

## Cached private layers

The engine downloads no layer that it has, so a manifest from the deployer's own registry could name another tenant's. Refusing every image that shares
a layer with a private one would refuse most public images, which share its base. The agent instead downloads such layers itself and compares their hashes,
once for each image. It skips the private image's own registry and Docker Hub, which check access to each layer of a manifest. A refused image is removed,
since it would otherwise keep the layers after the private image's record has gone. Images that the worker did not pull have no record, and no such protection.
