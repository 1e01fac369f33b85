# HALT-97: a move wrote back the target's whole file system (inherent)

**Found** in the analysis of [TEST-25](test-25-shared-file-system.md).

**How it showed.** Other programs had gigabytes of dirty pages on the file system of the target's store. Their syncs slowed down until those were written, and so did the syncs of a manager on that file system.
In TEST-25, 4.8 GiB took 38 s, and a probe's worst fsync rose from under 50 ms to 390 ms. In the last pass, the stopped tasks waited for that too. No data was lost.

**Cause.** Each pass ended with `syncfs`.

**Fix.** The target keeps a descriptor of each file and directory that it changes, and syncs them in batches of 256: it starts the writeback of all, and then waits for each. It does the same for all that an earlier
connection has left. Links and special files cannot be opened for an `fsync`. On XFS and on ext4 with a journal, it changes the access time of the copy's root and syncs that, which commits all earlier metadata.

On Btrfs, it commits the open transaction with `BTRFS_IOC_START_SYNC` and `BTRFS_IOC_WAIT_SYNC`, which unlike `syncfs` start no writeback of data. On ext4 without a journal, it syncs the block device, whose cache has only metadata.

**What no fix can reach.** On any other file system, or without access to that block device, a pass that changes a link or a special file still ends with `syncfs`. Linux has no other general call that makes such an inode durable.

**Rejected.** Syncing by path at the end of a pass holds no descriptors, but the kernel can forget a failed write of a file that nobody has open. `sync_file_range` with one commit of the journal would save a flush for each
file, but its manual promises no durability.

**Cost.** `BenchmarkFirstPass`, three alternating runs on ext4 at a load average of about 38:

| Data | `syncfs` | Each file |
| --- | ---: | ---: |
| 100,000 files of 2 KiB | 1.4 to 2.5 s | 3.4 to 6.5 s |
| One file of 512 MiB | 0.65 to 1.2 s | 0.25 to 0.32 s |

**Tests.** `TestPassLeavesTheDirtyPagesOfOtherProgramsAlone`. `TestTargetHasEachConfirmedPassAfterAPowerLoss` mounts a copy of the target's disk image after each pass, and fails without the `fsync` of the files.
Without a journal, it fails without the sync of the block device. On ext4 with one and on Btrfs, it does not fail without the commit, because the other syncs of the same pass cover its changes. It and `TestPassWithALinkLeavesOtherDirtyPagesAlone` run on ext4 with and without a journal, and on Btrfs.
