# Moving volumes with their data

**Problem.** Retiring the worker of a database needed root on two machines, and a downtime as long as the copy. [The manual](../docs/internals/volume-moves.md) has the result.

## The transfer

| Option | Why it was or was not chosen |
| --- | --- |
| `tonistiigi/fsutil`, with manifests hashed after the stop (the first design; not built) | The downtime grows with the size of the volume, twice, and one changed page resends a file of 1 GiB. |
| rsync's rolling checksum | It finds shifted data, which databases do not produce, and it reads every changed file on both sides during the downtime. |
| An index of block hashes in the source's memory (chosen) | After the stop, only the source reads, in parallel, and only files that may have changed. |

The index is not stored. A stored one would have to agree with the target's disk after a power loss. Instead the target hashes what it has at each connection, so a resume
costs one read on each side and has no code of its own.

The first design committed on equal hashes from both workers. A second manifest would cost the downtime that the index saves, and a compromised worker can state any hash.
The target's statement commits instead, and randomized tests compare the trees.

`os.Root` follows symbolic links inside its directory, and opens device files. A task can create those, so both sides use `openat2` and check the type on an `O_PATH` descriptor.

## Which files the last pass may skip

The modification time is set by applications, so only the change time counts. That misses writes to a mapped page that is already dirty. Flushing a file before it is read
write-protects its pages, but still misses a `write` that began before the `stat` and is stalled. A read lease is granted only without any writer, which covers both. The cost
is that every file that a database holds open is hashed in the last pass.

## What the oracle found

6,000 histories, a third of them with moves, found three bugs before the first commit:

- With `instance: worker`, the check of the target let the instance "join" a copy there, and the move then put a second instance of the source on that store.
- After a restore from a backup between a move's stop and its commit, no marker of the newest data was active. A compromised worker could then present an old copy. Markers now have `is_moving`.
- A move to a worker whose engine had an unknown volume of the same name left a state in which that volume could never be adopted. The target now refuses, as a creation does.

## Measurements

The [manual](../docs/internals/volume-moves.md#speed) has the comparison with rsync. In the database's runs, the first pass sent 5.4 GB, and the later ones 32 to 175 MB in 0.6 to 0.9 s each.
A later pass over a million files took 0.3 to 0.4 s. The run with the files was stopped during its third round, because deleting each copy takes over a minute.
The parts of the design were not timed separately.

Two tests could not fail at first. The target's `syncfs` cleaned the mapped page of the test for unseen writes, because both directories were on one file system. And `O_NOFOLLOW` alone
stopped every symbolic link of the test for confinement, because none was in the middle of a directory's path.

## Not built

- The target does not pull the images before the stop, so a first pull is part of the downtime. Assignments carry specs and registry credentials only for tasks.
- A move reserves no room on the target. It checks before the stop and at the commit.

Feature level 6 has [built both](move-transaction.md).
