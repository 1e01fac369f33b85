# One sync for a vote: the signing journal

## Problem

Release 0.1.0 synced the log in the data directory and then a high-water mark in the key directory, on the event loop. A proposal and
a vote thus put four sequential syncs on a command's path, and nothing executed meanwhile. With a block every 2 ms that cannot work.

The mark only showed that signatures were lost. A manager without its data therefore needed a commit before it could vote, and that commit
needed the other three. With two wiped managers and one absent, 0.1.0 did not commit again.

## Options

| option | verdict |
| --- | --- |
| Keep both files, and sync them in parallel. | Not built. A power loss could leave the mark ahead of a sound log, which forces a rejoin, possibly on all four. |
| Put the segmented log in the key directory. | Not built. Growth and rotation sync metadata; journal/log-storage.md measured 1 to 3 ms for a write, a rename and a directory sync. |
| Two preallocated files, overwritten in turn (chosen). | Every write, compaction included, is one `fdatasync` of data blocks. A test counts the operations. |

An append of 2 KiB took 275, 374 and 1,180 us in three runs of `BenchmarkJournalAppend`, at a load average of 87 on 32 cores. That shows only the
order of magnitude. The gain in command latency was not measured apart from pipelining.

The first design for compaction took a summary, synced the log, and then rewrote the summary and everything signed since. Keeping the
previous generation readable is simpler: a new generation destroys only the one before that, whose blocks the log has synced.

The cost is that a block is written twice, to the journal and to the log.

## What a lost data directory needs

Every signing record carries the highest commit certificate, and the manager signs nothing below it. That makes catch-up sufficient
for safety. It was not sufficient for liveness, because a snapshot needs two vouchers and only one honest manager may have data. The state hash
chains writes, so it cannot authenticate a snapshot. The journal therefore keeps the manifests of the manager's last four snapshots, and
the manager is its own second voucher.

That broke an assumption of the download, which stayed with one snapshot while it had two vouchers. A faulty manager could offer an old snapshot
that the wiped manager remembered, and withhold the chunks. Each peer now has its own download, and peers that offer the same one share it.

## Damage to the last record

The mark exposed damage to the log's last record, and the first journal did not. If power failed before the sync marker after the last record was
written back, and that record was damaged, it looked like a torn tail. The manager then forgot a vote that it had sent, and could sign a
conflicting one, unless its log or a peer that answered its start had seen the vote. The test for damage missed a second case, because it flipped
single bits: the marker shares a sector with the record, so one zeroed sector removed both, even without a power loss.

One sync cannot tell the two apart. Whatever it writes beside the record may reach the disk without the record, so a witness alone
would turn a clean power loss into damage.

| option | verdict |
| --- | --- |
| Rejoin after every torn tail. | Not built. A power loss of two managers would stop the cluster for good. |
| Sync the marker before the vote leaves. | Doubles the syncs of every vote, and the marker still shares the sector. |
| Sync the marker after a delay. | Not built. The next record follows within 250 ms anyway, and the damage can come while the power is off. |
| A copy of the record in the same sync (chosen). | Either copy suffices, so there is nothing to tell apart. Two slots at the start of the file take turns, so a torn write spares the previous copy. |

Above 128 KiB, a slot gets a marker and a second sync instead of a copy. In four alternating runs of `BenchmarkJournalAppend` on a shared machine, an
append of 2 KiB took 227, 205, 238 and 270 us before, and 225, 211, 247 and 190 us after. The cost for large blocks was not measured.
`TestDamageAfterAPowerLossNeverLosesTheLastRecordSilently` zeroes each sector after a power loss, and failed in all six cases before.
Damage to both copies still looks like a torn write.

## The previous release

The mark could have stayed valid for 0.1.0, with a sequence that forces a rejoin. But 0.1.0 skips one view after its floor, and this release may
have skipped three. The migration therefore writes a mark that 0.1.0 refuses, and the log gets a record kind that it refuses too.

## What the simulator found

- A generation began with the pending records and then the summary. The core restores votes by rising height, so a pending vote hid the older
  ones, and the manager later sent a view-change vote without its chain (one of about 18,000 schedules).
- A nonce that committed through a block in the middle of a later view set the floor there. An idle view never ends, so neither did the
  rejoin. The first guess was the leader's limit on shortened terms, and was wrong. The manager now asks with another nonce.
- A manager reported the end of its rejoin before the record was durable.
- A new journal restarted its sequence at 0, so an older backup of the data made it look stale. It now starts at the clock.

## A restart at the end of a rejoin

One of a million schedules (seed 478437) left a manager starting for good. Its nonce had committed through a block of the next view, so its floor was
the current view, and it crashed before that view ended. Only a manager in the phase `rejoining` sent the further nonce that makes a leader end
its view, and that phase depended on a field in memory. On real managers, reports would have ended the term within 9 s. A starting manager now
sends the nonce too. My first fix reported the phase `rejoining` instead, and the checker rightly failed three other schedules for a rejoin without a lost journal.
A review then found that such a nonce stayed in use after it had committed, so a later rejoin would have sent one that the peers ignore. Every
committed nonce is now replaced. No schedule has shown that case.
