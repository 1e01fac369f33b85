# A review of the leader policy, concentrators and the restore

**Partly ported.** This entry describes the unreleased commit `caa1d95`, to which its tests and figures belong. The product has the fixes of the third and fourth
reviews: see [HALT-23](bugs/halt-23-leader-policy-gaps.md). It has no early blocks, and its exclusions do not double.

## Problem

Early blocks, the bulk window, the adaptive timeouts and the concentrators came after the last review. A reader who had
written none of them looked for what one faulty manager, worker key or client key gains. All runs were unit tests or in virtual time.

## Reproduced and fixed

- **Three faults of early blocks:** a permanent halt, a leader that keeps the lead and raises its own limits, and a successor that is deposed.
  Their entry has them. Two came from knowledge that only one honest manager had: a lock, and a fork.
- **The choice among excluded managers** went by the ends of their exclusions. One that is renewed before its end does not double, so a leader that
  failed in every term preceded two with longer exclusions, and got every second term. The choice now goes by their starts. Only the choice was reproduced.

## Reproduced, and not fixed

**A stall at the end of a term is free.** A follower times a block when it commits in the current view. If the leader withholds its last votes, the lock comes
first. On the reference network, at 200 commands/s for a minute with one seed, a leader held its blocks for the last 45 ms of every term and was not excluded.

| effect p99 and maximum in ms, with withheld votes and false rejoins | no stall | 45 ms | 72 ms, deposed |
| --- | --- | --- | --- |
| manager 1, worst successor | 95.5, 113 | 96.0, 123 | 96.8, 174 |
| manager 2, worst successor | 93.7, 103 | 94.1, 121 | 94.4, 205 |

Added to three stored strategies, it gave at most 97.0 ms, as they do alone. Five stalls a minute affect less than 1% of the commands.

## Argued, and not fixed

- **A leader can postpone bulk data.** Followers do not time it for that while 1 MiB is uncommitted, and its own reports count toward that. In virtual time,
  three reports of 490 KB every 100 to 160 ms mostly kept two followers from timing it, but their cost deposed it after 0.5 to 1.8 s. No bulk command was sent, and
  reports with fewer status updates for each byte were not tried. Counting only commands would close this.
- **A faulty manager can get honest ones excluded.** Each manager counts the terms that rejoins have shortened by its own votes. A leader that ends three terms
  without one manager's vote makes that one shorten a term that the others do not excuse. The more distant managers then lead, which gives 97 ms.
- **A directory request** costs time for each task of its worker, but is charged only for its queries. On a trunk, the window limits a worker to 16 at a time.
- **Without a trunk,** a concentrator reads and drops a worker's messages at any rate.

## Ruled out by reading

- **Early blocks:** a vote, a journal record or an entry into a view without the lock; false evidence from a skip vote beside an early block; a proposal beyond a
  rejoin's floor or the end of an epoch; a budget that an early chain can exhaust.
- **Credit and margins:** a manager's own link raises neither for its own terms. Its large blocks do lengthen the followers' syncs, as in the stored strategies.
- **Full blocks** excuse a leader only for the signers that they include. Filling them continuously takes 16 keys, or more bytes than one key's budget.
- **Concentrators:** an unknown, removed or throttled key holds no trunk; a stream's window and its key's quota bound what waits; a referral cannot lead to another manager.
- **Restore:** two managers vouch for a backup's digest, each new manager checks it against the genesis, and a succession certifies itself. An old manager
  that stalls delays a worker's search by 3 s. The round trips are certified anew, so a manager that is faulty from the start can inflate them, as after `init`.

## A third review

Another reader checked the fixes of both reviews, and then the end of a term. A scripted leader replaced the end of its view by a chain of up to 16 MiB of padded
reports, and gave each part to chosen followers. The lab's strategies cannot do that, because an honest core paces their blocks. A random search chose the sizes,
recipients and delays. All figures are from virtual time on the reference network, with one seed at 100 commands/s. The script is not in the repository.

### Reproduced and fixed

| fault | before | after |
| --- | --- | --- |
| **The end of a term was not judged.** The leader ends its term after 0.6 s with a burst and a last header, withholds both from its successor, and casts no vote. The blocks commit after the view, so nobody times them. The successor enters its view without a vote for the last block, so it misses the early end and chooses that leader again. | Effect p99 of 230 ms over a minute; with other parameters, 261 ms for the worst region over 40 s. The leader is never excluded. | 97 ms, the worst of 102 random scripts |
| **A deposed successor returns the lead.** The leader chooses the view before its own next one, and gives a long chain to that successor and one follower. The follower's commit timeout expires while the third one catches up, and the leader seconds its complaint. | At 1 Gbit/s, one more term although it is excluded, with a latency of 483 ms. The p99 over a minute stays at 99 ms. No script won a third term. | It loses that view at once. |

A block's work and a last header are now recorded at the execution instead of the vote, which a leader can prevent. A planned end of a view times the blocks that have
not committed. If one was overdue by the stall timeout in the last round trip, complaints had no time to end the view, so the manager excludes the leader by itself.
This also charges the late blocks of the stall above, but not late votes. Without a faulty manager, three runs of 15 minutes with loss or
pauses gave each manager the same number of terms, and the same p99, before and after both fixes.

For the second fault, a longer timeout after a long base would cover only one cause of the deposition, and would also benefit a faulty successor. The followers instead refuse
the next view of the excluded leader, once for each term with a commit. Without that bound, three managers with different records could each refuse another honest leader.

### Reproduced, and not fixed

One such end of a term is still possible for each exclusion. It delayed commands by up to 504 ms, and sometimes deposed the honest successor.

### Argued, and not fixed

- A successor can miss a fork whose other branch ends below its last commit. It then does not resign, and is deposed by a timeout. Another manager holds the evidence, so this occurs once in an epoch.
- A leader that ends its term as planned, and gets its successor deposed without an overdue block of its own, is not excluded and leads again. No script achieved that.

### Ruled out by reading

- **Early blocks:** a valid block without its parent after a discard; a refetched chain that stays unjustified; a second early view before the first is settled; a restart
  between the early header and its lock; the end of an epoch; a rejoin's floor; a resignation that a leader causes without evidence against itself.
- **The earlier fixes,** and the blocks that travel with a closing vote.
- **Trunks:** a worker's messages, chunks and reconnections stay within its window and its key's quota.
- **The dispatcher's sessions, the merged claims and the index of results:** no input of a key gives a panic, unbounded work or another state after a snapshot.

The store's shared buffers and the restore were not read, and nothing ran on real processes.

## A fourth review

Another reader checked the third review's fixes and the cap on the backoff, and then asked which of a leader's deadlines a client can move. It found **two serious faults,
of which one is only reduced.** Each needs a faulty manager and one client key. All figures are from virtual time on the reference network, with one seed at 100 commands/s.
Nothing ran on real processes.

### Reproduced and fixed

**A large block excused the next leader.** After one, followers timed the successor only from a round trip and 200 ns for each byte later. A client sent one command of 2 MiB at the end of each
honest term, and the faulty successor withheld its first block for 440 ms. Effect p99 was 311 ms over two minutes, against 78 without the delay, and nobody was excluded.
The search had both steps, but its client cannot aim at a handover. The allowance is now at most a round trip and 20 ms, and the test bounds the p99 at 110 ms.

The cap has a cost. A faulty leader that withholds a last block of 6 MiB from its successor now gets that one deposed in some terms, and leads again without an exclusion.
The worst of 24 variants, on links of 0.5 to 8 Gbit/s, had a p99 of 132 ms.

### Reproduced, and only reduced

**A leader can queue blocks at its followers.** It ignores its pacing, and puts 256 small commands of a colluding key into every block. They are free of the byte budget, and only
the followers verify them. Each block and the leader's vote arrive in time, and the wait for execution counts as nobody's delay.

The real validation accepts 200 such blocks in succession. On one core, each takes 7 ms to validate and 1.6 ms to execute. The model therefore charges 6 µs to execute a command, and 5 or 14 µs
for its signature, as estimates for eight cores and two. The script is not in the repository.

| uncommitted blocks | effect p99 over a minute in ms, 5 µs | 14 µs | the leader is |
| --- | ---: | ---: | --- |
| no flood | 78 | 78 | |
| 32, which an honest leader's pool allows too | 152 | 230 | never excluded |
| 60 | 250 | 394 | never excluded |
| 75 | 302 | 482 | never excluded at 5 µs, and after three terms at 14 µs |
| 200, over 40 s instead of 60 | 707 | 1,165 | deposed after 3 s |

**Tried:** charge each block a 32nd of its wait for execution, at most its parent's cost. With up to 90 blocks that gave 95 to 230 ms, and it changed none of ten runs with load, loss or pauses.
But one follower at 95% load then complained about honest leaders, the faulty manager seconded it, and the p99 rose from 84 to 229 ms.

**Kept:** that charge, but only for blocks with more than 16 commands that the follower had not seen, which a slow follower under ordinary load rarely gets. With 32 to 90 uncommitted blocks, the worst p99
is then 251 ms, and 274 for one region or operator, at 36 and 42 blocks. The overloaded follower was not run again. A 16th of the wait gave 230 ms, but by argument it lets a client alone depose an
honest leader, whose queue can reach 32 blocks. A bound on one signer's uncommitted commands, which honest
leaders keep and followers check, is the next thing to try.

### Argued, and not fixed

- The cap of 1 s covers only the wait for a missing block or commit. The limits on a late block and on the overdue sum still grow to 4 s, and views without a commit double the capped timeout.
- If a successor fails within 0.6 s of its predecessor's first commit, managers without a complaint of their own count no deposition, so they do not refuse that predecessor the next view.

### Ruled out by reading

- **The timing of locked blocks:** a block that is charged twice, or an honest leader that a follower gets excluded with it.
- **The refusal of a view:** a cycle of refusals without a commit.
- **The store's shared buffers:** two children of one state that overwrite each other's tasks or slots.

The restore, the concentrators and the workers' channel were not read again.

### Changed checks

| check | was the old one wrong? | is the new one as strict as possible? |
| --- | --- | --- |
| The window exempts final blocks. | Yes | Nearly. It exempts any third honest vote, also without a certificate. The first two are still checked. |
| A follower may request an early first block. | Yes | No. The exemption could end when the follower has the lock. |
| The 2 s count from a command's delivery. | No. It passes seeds 0 to 999 and 2873, with at most 1,611 ms. | No. It added up to 200 ms, and is undone. |
| A worker without a lease is marked down in the test of convergence. | No, but the rule has changed. | For the orchestrator. With real managers, only a deploy is tested, and no update. |
| The test of a stop's cause uses a lost engine. | No, but a missing lease no longer stops a task. | Yes |
| A rollback's block may use the earlier disruption budget. | Yes, for an automatic rollback | No. It also exempts a commanded one. |
