# Expensive blocks

## Problem

The [deadline](leader-policy.md#pipelined-views-two-policies-and-a-search) of a leader ended when its block arrived. The time that the
followers then needed was free, and even widened their margins. The worst known strategy used that: a colluding client gave the faulty
leader alone 5 MiB/s of junk commands, and effect p99 on real processes was 186 ms, against 127 ms with a tenth of those bytes.

A command of 2 MiB that a follower has not seen takes it 10.8 ms to validate: 3.9 ms of SHA-512 for the signature, 3.3 ms of SHA-256, and
copies. Its sync came after that. The starved follower got no relay above 1 MiB. The bytes also set off a snapshot every few seconds.

Reading the code for the kind of fault showed two more cases that need no client, and that no strategy could express: a leader can put its
own report of 512 KiB into every block, and it can send a hundred empty blocks at once.

## Work that the leader chooses alone

| option | verdict |
| --- | --- |
| End the deadline at the follower's vote. | Not built. Any operator could then depose an honest leader with an expensive command. |
| A byte budget for reports, in the state. | Not built. Honest reports grow with the load, to 9 MB/s at 25,000 commands a second. A budget that the others' reports refill would follow that, but cluster time advances only through reports, so an empty budget needs a second kind of report. |
| Complain if the leader's report is far larger than the others'. | Not built. A faulty follower can show a large report to the leader alone, which then believes its own to be normal. |
| Count the estimated cost of each block and of the leader's own report as a delay (chosen). | Nobody else can add to that work, so nobody can frame a leader with it. It changes only complaints. |

With 4,096 useless facts in each report, p99 in virtual time fell from 134 to 95 ms, because the leader is deposed after 0.2 s. On real
processes, which sign a report only every 15 ms, it was 130 and 124 ms, in one run each on a busy machine. Padding small enough to meet the
deadline gains 1 ms.

## A client's bytes

Followers cannot charge these to the leader: a client that sends only to an honest leader would frame it.

| option | verdict |
| --- | --- |
| Let a block carry only commands that the followers have announced. | Not built. The client then sends to all, and hashing and syncing still cost about 10 ms for each command. |
| A budget for each key that only causes complaints. | Not built. A restarted leader and its followers would disagree about it. |
| A budget for each key in the state, as a rule of validity (chosen). | Exact for every leader. It also bounds what a stolen key writes to the log. |

The rate of 1 MiB/s admits twelve secrets of 500 KiB every 10 s, and grows with the fleet. The budget may go negative by one command, or
small commands would starve a large one. A key near its limit is not timed, because its commands wait under an honest leader too.

Gains in virtual time, for `manager-1-large-blocks.json` on seed 3:

| change | effect p99 |
| --- | ---: |
| before | 146 to 148 ms |
| the budget, and a relay of any size before the execution instead of after it | 131.5 ms |
| also the sync of a large block during its execution | 128.8 ms |

**The cost:** a key that writes more than 6 MiB at once continues at 1 MiB/s. **Not solved:** an operator's flood of small or expensive
commands slows the others under any leader, and only the [bounds on its key](../docs/operators.md) limit that.
