# Commits while a manager is absent

## Problem

Against [HALT-9](bugs/halt-9-rejoin-tie.md), two followers compared each header while the third was unavailable. At peak load with one manager killed, that raised the effect p50 from 74 to 100 ms, and
the p99 from 100 to 121. A faulty manager could impose it with one bit of its pings.

## Options

These are effect p50/p99 in ms from prototypes, in virtual time on the reference network: one seed at 400 commands/s, in the worst position.

| fault | compare while absent | compare always | one marker in a view | **a mark in each header** | no comparison |
| --- | --- | --- | --- | --- | --- |
| none | 50/65 | 65/80 | 50/65 | 50/65 | 50/65 |
| manager 2 stopped | 95/116 | 95/116 | 73/95 | 73/95 | 73/95 |
| a claim that changes | 83/115 | 99/116 | 90/318 | 74/97 | 74/97 |
| unavailable to some | 94/116 | 99/116 | 3,130/8,207 | 75/98 | 75/98 |

- **One marker for the rest of a view** made votes depend on local state, so one faulty manager stopped commits for 8 s. A manager can also miss the marker, and the model then finds a violation of agreement.
- **No comparison** is as fast and simpler. It is commit `b1367d8f`, which the next one reverts. It lost because one equivocation during a rejoin would need a salvage. Its author notes that an attacker
  needs no fork for that: it deletes its own journal.

## What the prototype of marks lacked

| fault | change |
| --- | --- |
| Followers compared only 300 ms after both had reported, so that a changing claim cost nothing. That failed a test of HALT-9. | They compare at once, and a new report is sent at once. The leader holds the mark after a repeated absence instead. A first absence, such as a restart, has no hold. |
| The model found a tie after a follower's restart: it forgets a relayed header, and votes for an unmarked block on another marked branch. | An unmarked block waits for the commit of a marked parent. The model now finds no tie. |
| A marked follower does not time blocks, so a faulty leader could mark one at will, and then satisfy only the more distant of the other two. This was argued, and not run. | A follower complains about a mark that it has not reported. |
| The faulty leader's closing vote could carry a marked header into a justification that 0.4.0 cannot decode. | Below level 5, such a message is dropped, and accuses nobody. |

## Result

With one manager stopped, the p99 is 79 to 96 ms. Twenty strategies with claims of unavailability gave at most 97 ms, on three seeds at 100 commands/s. The tests of HALT-9 are unchanged.

**Cost.** The loss of a follower is acted on one message delay later. If a marked manager returns and another fails before the marked blocks commit, they need a view change. A CLI of 0.4.0 cannot
salvage marked blocks, or verify evidence with a marked header.
