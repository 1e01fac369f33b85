# The manager's log: plain segments or Pebble

## Problem

Every proposal and vote waits for a log sync and then a mark sync. After a crash, the log must also tell a torn tail
(restart normally) from damage to synced records (rejoin). A log that cuts off silently at the first bad record would let
a manager forget a vote.

## Measurements

One operation appends a block and a 400-byte vote, then syncs. Old records are removed every 16 MiB. "Even" blocks have
2 KiB. "Uneven" ones are log-normal with median 2 KiB, 99th percentile 210 KiB and a cap of 4 MiB, all incompressible.
Pebble v2.1.7 had a 16 MiB memtable and no compression; its implementation and the two-sided benchmark are in commit
1a459d9.

AMD EPYC virtual machine, ext4, `-cpu 4`, three alternating runs, shown as ranges. Other jobs shared the machine and the
disk (load average about 8 on 32 cores), so CPU time is the most reliable column.

| workload | log | CPU, us | p50, us | p99, us | maximum, ms |
| --- | --- | --- | --- | --- | --- |
| even, 50,000 operations | plain | 103 to 108 | 163 to 170 | 760 to 827 | 12 to 14 |
| | Pebble | 214 to 224 | 282 to 305 | 716 to 987 | 6 to 8 |
| uneven, 20,000 operations | plain | 125 to 143 | 173 to 191 | 1,265 to 1,596 | 11 to 14 |
| | Pebble | 319 to 332 | 241 to 264 | 1,576 to 1,883 | 9 to 18 |

| replay of 116 MB from the page cache | CPU, ms | median, ms |
| --- | --- | --- |
| plain | 94 to 100 | 70 to 78 |
| Pebble | 436 to 526 | 214 to 261 |

The first runs had 8,000 operations and put Pebble's even p50 at 414 to 449 us. That overstated the gap, presumably
because Pebble had not yet begun to reuse its WAL files, so the runs were lengthened. The plain log's maximum is worse on
the even workload. Its operations include rotation and removal of segments, which it does inline.

**Chosen: the plain log.** It needs less than half the CPU time, and has no goroutines, which a deterministic simulator
requires. The p99 differs little.

## What each part gains

8,000 operations, three runs each:

| file growth | even p50, us | even p99, us | uneven p50, us | uneven p99, us | even CPU, us |
| --- | --- | --- | --- | --- | --- |
| plain append | 377 to 405 | 606 to 1,529 | 403 to 425 | 1,063 to 1,725 | 220 to 238 |
| `fallocate` 1 MiB ahead | 392 to 465 | 733 to 947 | 473 to 543 | 2,086 to 2,386 | 219 to 244 |
| zeros written 1 MiB ahead | 194 to 217 | 461 to 1,164 | 182 to 188 | 1,925 to 2,857 | 124 to 137 |
| zeros written 256 KiB ahead (chosen) | 157 to 177 | 791 to 968 | 168 to 196 | 1,230 to 2,501 | 97 to 109 |

- `fallocate` (with `FALLOC_FL_KEEP_SIZE`, as `vfs` calls it) gains nothing: each sync still changes the size and the
  extents. Writing zeros halves the median.
- Zeros cost something at the tail, since the sync that extends the file writes them too. The first choice, 1 MiB, had the
  worse uneven p99 in two of three runs and the better even p99 in two. The difference is near the noise; 256 KiB bounds
  the stall more tightly.
- Reusing old segments would avoid that cost. It was not built: it keeps removed records on disk, and at most about 1 ms
  of p99 is at stake.
- A mark with two slots overwritten in place takes 133 to 204 us (p50). Write, rename and directory sync take 976 to
  3,258 us.

## Torn tail or damage

"Damage if any valid record follows" is wrong: several unsynced records can reach the disk out of order, and a clean power
loss would then force a rejoin. So each frame states how much of the segment was synced when it was written, and an invalid
frame is damage only if a later frame says that it had been synced. Three details follow:

- Records hold bytes that a Byzantine leader chooses, which could imitate such a frame. Frames start with a random salt
  of the segment.
- The last synced records have no later frame. `Sync` therefore writes an unsynced marker after them, which the next
  append overwrites. It is one more `pwrite`; without it, CPU time was 105 to 156 us against 124 to 137 us (even) and 118 to 125
  against 133 to 167 us (uneven). If power fails before the marker is written back and those records are also damaged, the
  damage looks like a torn tail, and only the high-water mark reveals it.
- Recovery erases the discarded tail. Otherwise a new record of the same size makes the next discarded one valid again.

## What failed

`vfs.File.Write` may modify its argument, and the in-memory file system does so under `-race`. The snapshot writer passed
large slices through `bufio`, which forwards them uncopied, and hashed them afterwards. The power-loss test failed only
under `-race`. The writer now copies all input through its buffer.

## Removing Pebble from the programs

After the choice of plain segments, Pebble was imported only for its package `vfs`, which linked an error library and
Sentry's client into `quorate` and `client/export`. `internal/storage/vfs` now has the methods that the storage layer calls.
The crash tests and the simulator still use Pebble's `MemFS` and `errorfs`, through `internal/verify/faultfs`: a file system of our
own would share the assumptions of the code under test. `TestOnlyTheTestFileSystemLinksPebble` keeps it out of the programs.

| linux/amd64 | before | after |
| --- | ---: | ---: |
| `quorate`, bytes | 74,649,540 | 71,796,412 |
| `quorate` after `strip`, bytes | 52,223,808 | 50,252,832 |
| Other modules in `quorate` (`go version -m`) | 80 | 69 |
| Packages in `quorate` (`go list -deps`) | 695 | 630 |
| Packages in `client/export` | 319 | 170 |

`strace` of `quorate dev` on ext4, from its creation through three deploys, showed the same calls with the same flags on each
file, with one exception. Pebble called `fstatfs` and an empty `sync_file_range` at every open, to decide how to start writeback. Now only the
writeback of a snapshot calls `fstatfs`. For a snapshot of 10 MiB, both versions start writeback for the same nine ranges on ext4,
and call `fdatasync` five times on tmpfs.
