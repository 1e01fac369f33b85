# An independent review of pipelined views

The review read the protocol and recovery pages against the code, tested new behaviors of one faulty manager on four cores in
virtual time, ran a search of its own, and compared the changed fault tests with those of release 0.1.0. It found no violation
of safety. It found one way to exhaust a manager, and two ways to get an honest leader excluded.

## Fixed

**Fetched ancestors of unusable locks.** The leader of a skipped view can lock any last header with two honest skip votes. The
receiver then fetches the block and its ancestors, of any view and height, within a budget that counted only bytes. In the test a
manager held 50,003 empty blocks. With ancestors in a distant view, 49,501 stayed after the view had passed. Every commit sorted all of
them, and every step walked the newest chain. Now a peer may supply 1,536 blocks that are not final, plus one for each view
since the last commit, and none more than 16 views ahead. A commit sorts only the blocks that it affects, and the walk stops at
twice the window. A check of heights alone would not do, because each new lock brings a new chain. A fixed count would not do either,
because an honest chain grows by one block in each view of an outage.

**A late choice of the successor.** Followers second the leader's complaints about the next views. A faulty leader withheld its
last block from one follower, and sent that complaint only then. The others had been in the next view for 25 ms when it ended, so they
excluded its honest leader for a minute. With two honest managers excluded, the faulty one is preferred at any round trip up to 100 ms.
Followers now stop seconding when they see the view end. That alone leaves a race of one round trip, so a view that closes that soon, with
the previous leader's complaint and without the manager's own, excludes nobody. The first version of the restored test for withheld large blocks
failed because its complaint counted as such a choice. That was a mistake in the test, but it pointed to this fault.

**A client could keep a forwarded command out of the leader's pool.** It sent the leader alone a rival with the same sequence
number that was large or past its deadline, or filled its quota there with sessions that had gaps. The leader dropped what the
followers forwarded, and they time it from that. The search cannot find this, because virtual time has no real pool. A small
forwarded command now replaces a rival that cannot run, and has three times the limits. This is tested on the pool, not on a cluster.

## Rejected or left

| idea | reason |
| --- | --- |
| A rejoin nonce shown only to the followers gets an idle leader excluded after 9.7 s. | It does so on bare cores. Real managers sign a report every 250 ms, so the leader ends its term first. |
| A relay changes the unsigned chain or commit of a closing vote. | A higher commit only raises the base, and a gap is invalid. |
| The read height falls after a view change. | A later view extends every commit of the earlier ones. |
| Lanes hold unbounded shards. | A stream holds 512 groups and 24 lanes, and announcements have a rate limit. |
| A client fills the tripled quota too, through the faulty manager, with commands behind a large one that is held back. | Not tested and not fixed. It takes 24,576 signed commands for each deposition. |
| The leader drops a forwarded command whose key was added in a block that only the follower has committed. | Not tested and not fixed. It takes an administrator's new key for each attempt. |

## The search

A hill climb started from the known strategies, with mutations taken from the policy: blocks above the relay limit, bursts that spend the overdue
time, delayed first and last blocks, nonces with a chosen successor, and partial starvation. It evaluated about 760 strategies in all four
positions at 150 commands/s, and 190 in position 2 at 400 commands/s. Positions 0, 1 and 3 had reached 102 to 109 ms when last read, which made position 2
look the worst. That was wrong: from a later result of `quorate-lab search`, 450 evaluations in position 1 went higher. The table is in virtual time, at
400 commands/s for 60 s, on seeds 9101 to 9103, which the climb did not use.

| file in `examples/strategies` | effect p99 (ms) | worst region or operator (ms) |
| --- | --- | --- |
| `manager-1.json`, from `quorate-lab search` | 127, 127, 129 | 138 to 145 |
| `manager-1-limited-client.json`: a colluding client within 1 MiB/s | 129, 130, 135 | 139 to 174 |
| `manager-1-large-blocks.json`: a colluding client at 5.0 MiB/s | 146, 147, 148 | 152 to 156 |
| `manager-2.json`, from `quorate-lab search` | 95, 98, 116 | 124 to 127 |
| `manager-2-no-client.json` | 116, 117, 117 | 126 to 127 |
| not kept: a colluding client at 1 MiB/s | 117, 126, 126 | 137 to 140 |
| `manager-2-large-blocks.json`: a colluding client at 10.5 MiB/s | 138, 139, 142 | 145 to 164 |

The last client sends 2 MiB commands to the faulty manager alone, at ten times the rate that `quorate-lab search` allows. Beside a leader that only
withholds help, the same client gave 87 ms.

A run of 60 s never reaches a trial. `manager-3-trial.json` reports round trips of 99 ms, waits five minutes for its trial, and then leads
for a full term. Over 360 s at 50 commands/s, on one seed, effect p99 was 129 ms. The next trial comes after 30 minutes.

## The changed fault tests

- The four tests of withheld large blocks had no replacement. `TestWithholdingALargeBlockDoesNotDeposeTheNextLeader` restores their
  checks: a prompt request, one copy, and no blame for the next leader.
- The certificate tests had become tests of feature level 1 only. Four now run on pipelined views too. There, an equivocation costs six
  message delays instead of four, because a vote for an open header closes no view.
- The fetch of a long uncommitted chain had no test. A returning manager now has to get 160 blocks with at most 10 requests.
- Honest leaders that all stall used to lose at most 8% of their views. The new policy replaces a stalled leader on purpose, so its test
  checks only that none is accused and that they still rotate. That is weaker, and `docs/internals/leadership.md` states it.
- The other changes in the simulator, the manager, the worker, the lab and the takeover tests are as strict as before.
