# An adaptive adversary

## The problem

The first release passed a million schedules, and one faulty manager could still stop it for good. The simulated one rewrote single
messages of an honest node, and no schedule lasted more than 3.5 s. The lab's helped whenever a peer was down. Nothing bounded resources.

## Decisions

**The adversary reads all honest traffic, and knows no rule.** An archive holds every block and honest vote. From it the adversary draws
closing votes, attachments and certificates, and lets the honest managers judge them. A copy of the base rule would have produced only what
the correct rule accepts, and so missed a permissive one.

**Most schedules are short.** A fork costs the adversary its leadership, so a long run adds few attempts. Most seeds last under a second,
and it leads an early view. The old schedule took 39 ms in a parallel process, and 22 ms with `GOMAXPROCS=1` and `GOGC=800`.
The new mix takes 7.5 ms.

**The checker tests the induction step.** An honest vote must extend every block that can commit in an earlier view. Most planted bugs in the
base rule first fail this check.

**Memory is measured by reflection** over the node, so a new field cannot escape the bound. The application's state is not included.

## What it found

It found no violation of safety or liveness, and two of the resource bounds.

| finding | cause | fix | before | after |
| --- | --- | --- | --- | --- |
| At feature level 1, memory grows fast while an honest manager is down. | One honest vote and a skip vote lock a sole header without a timeout, so an empty block joined the chain every 60 ms. | Beyond 8 uncommitted blocks, the leader waits for half of the proposal timeout. | 73 MB after 8 minutes | 17 MB after an hour |
| On real processes, honest managers send more while nothing commits. | Each forwarded its whole backlog every 250 ms. | The interval doubles until any command commits. | 4.9 MB/s over a 20 s outage at peak load | 1.8 MB/s; 2.0 to 2.5 without faults |

Random tactics missed the first: one view in which the adversary happened not to skip cost a 4 s timeout, so the chain reached only 290 blocks in
an hour. It took a tactic that always skips. The growth is still linear. A delay without a cap would end it, but a faulty manager could then
stay away and keep three honest ones waiting. At level 2 the same tactic passes 24 views in an hour.

The lab runs also showed unstarted tasks moving during the setup, before any fault, in 2 of 9 runs at peak load on an overloaded machine. The cause was
a change of a worker's condition. I suspect this rule, and changed it: a manager reported a missing lease 3 s after the first heartbeat that
showed it, although the newest heartbeat could be 2 s old. It now needs a heartbeat after those 3 s. The next 5 runs were clean.

Two alarms were mistakes of my checker. It counted a leader's vote that a follower had relayed as the follower's. It also compared a vote
that was resent from the journal with the committed height after a wipe.

My first hour-long outages were too kind. The adversary's closing votes carried commit certificates, and at level 1 they completed them, so the
cluster kept committing. Hiding commits is now a tactic of its own.

## Can it fail?

These are the 32 planted bugs of the consensus core, under `TestRandomSchedules`.

| result | bugs |
| --- | --- |
| At least 1 seed in 100 fails. | 12 |
| 1 to 13 seeds of 2,000 fail. | 12. The rarest count the leader in a received lock, or let a vote name a header of another view. |
| Caught only after additions | No forced skip after a rejoin (5 of 4,000) and a closing vote at the floor (1 of about 18,000) needed a schedule that attacks a rejoin. No window (3 of 6,000) needed delayed honest votes under a long chain. Leaving a view alone (1 in about 10,000) needed complaints about every coming view. |
| Caught only by the flood scenario | Serving a block without a limit. |
| Not caught | Not announcing a view, which pings repair, and not noticing a false outcome, which no promise covers. Signing below the journal's commit also survives: by my reading, the retained last vote and the check of the highest commit's view prevent a conflict anyway. Unit tests catch all three. |

## A million schedules

With both fixes (`a74766d`), seeds 0 to 999,999 passed in 126 CPU minutes. They held 9.9 million final blocks, 322,000 trees of proposals,
17 million certificates built by the adversary, 58,000 rejoins, 52,000 handovers, 1,000 outages of minutes and 20 of hours. No honest
replica was measured above 2.7 MB of memory or 4 MB of disk.

## Real processes

With a small fleet, `extend-chain` on one manager and another killed for 5 minutes, the returning manager was ready after 0.7 s and 1.6 s in two
runs. The longest commit gaps with three honest managers connected were 0.2 s and 1.3 s.

`scripts/measure --duration 20s` at peak load gave these maxima over the honest managers. Each is one run, on a shared machine.

| attack | peak memory, MiB | sent, MB/s |
| --- | ---: | ---: |
| none | 329 | 1.95 |
| `extend-chain`, with another manager down for 15 s | 392 | 1.78 |
| `fill-sync-queue` | 417 | 1.38 |
| `sync-request-flood` | 341 | 3.15 |
| `flood-all` | 403 | 3.04 |
