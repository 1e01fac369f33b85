# TEST-25: one test's sync stalled the managers of all tests on wall time

**Found by** CI, which failed three tests of `internal/e2e/containers` in different jobs.

**How it showed.** In all three, the four managers stopped responding to reads and committing, within the same 41 s.

**Cause.** All jobs kept their temporary directories on the machine's one ext4 file system, beside the build cache. That machine writes a dirty page back only
after 10 minutes, so the compilers' output is still dirty when stage 3 starts. The target of a volume move calls `syncfs`, which writes all of it. Every
manager's fsync then queues behind that writeback.

CI's machine could not be observed, so this is inferred from a run of stage 3 on a similar one, at a load average of 140 to 300. A probe appended 512 bytes and synced, ten times a second.
While the tests of volume moves ran, the dirty pages fell from 4,843 MiB to 37 MiB in 38 s. The disk's flushes fell from about 3,000 a second to about 100, the probe's worst
fsync rose from 16 to 47 ms to 160 to 390 ms, and the share of time in which some task waited for I/O reached 73%. One test failed in that interval.

A second cause is CPU time. Six jobs ran eight clusters each under the race detector, with their Docker Engines. In the same run, another test lost its quorum
while the disk was mostly fast, and its managers reported each other unavailable. A timer in those processes was up to 1.3 s late in a later run.

**Fix.** As root, `scripts/test` gives each job of stage 3 a mount namespace with its own ext4 file system, on a loop device whose image is in memory. A job with tests
that need namespaces reserves eight cores instead of four, so 32 clusters with engines run at once instead of 48, and no other job beside them. `.ci/run` also compiles
for arm64 before stage 3. No timeout, workload or assertion has changed.

**Rejected.** A plain tmpfs needs no loop device, but a volume's copy does not trust its timestamps, so the tests of moves would skip the incremental passes' use of them.
One `sync` before stage 3 would leave the tests dependent on each other's writes and on the disk's speed.

**Tests.** `TestEachJobOnWallTimeHasItsOwnFileSystemInMemory`, `TestJobsRunOnTheDiskIfNoFileSystemCanBeCreated` and `TestJobsWithNamespacesReserveMoreCores`.

**Cost.** By the recorded durations, stage 3 takes about 200 s longer on 32 cores.

**What remains.** A plain `go test`, and `scripts/test` without root or loop devices, still use the disk. A real worker's `syncfs` likewise delayed a manager on the same file system ([HALT-97](halt-97-move-syncs-the-file-system.md)).

**After the fix of HALT-97.** The three tests ran once with the race detector on the machine's ext4 disk, beside seven tests of moves, and beside `dd` rewriting two files of 2.5 GiB without a sync. The dirty
pages reached 4.8 GiB, and the load average was about 36. All ten passed. That run was not repeated on 0.5.0, so the cause is still inferred. The directive `//test:disk` now keeps the tests of
`internal/replica` and `internal/e2e/install` on the disk.
