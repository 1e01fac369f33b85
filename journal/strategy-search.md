# Searching for the worst faulty manager

## Problem

The headline latency was measured against sixteen fixed behaviors, and gave 158 ms. A search over their combinations found 238 ms. A
leader policy that is tuned against a list is only as good as the list, so the search had to exist before the next policy.

## Options

| option | verdict |
| --- | --- |
| Search on real processes. | One evaluation takes 80 s and a quiet machine. Kept only to confirm the findings. |
| Search in the simulator of whole nodes. | Not tried. Its disks and logs are there to find lost data, and have no bearing on latency. |
| Real cores and policies, with delays in place of execution, disks and sockets. | Chosen. Without a fault it gives a p99 of 64.5 ms, where real processes gave 66.9. |

One filter applies a strategy to an honest core's messages, in virtual time and in the real faulty manager. The named behaviors are
strategies too, so the logic exists once. The limit of that design: the faulty manager signs only variations of what its honest core signs.

I expected 1 s for each evaluation of 24,000 commands. It takes 4 to 6 s on a busy machine, two thirds of it in the cores. So twenty times
as many strategies are first screened with 1,000 commands.

## What made it find anything

| version | worst p99 found against the kept policy | why |
| --- | --- | --- |
| One screening, by p99 | single stalls only | In 20 s, one stall of 200 ms beats every delay that a leader can keep up. |
| A separate screening by p95, and mutations that move all delays to the followers' deadlines together | 98 ms | The attack began while the followers still remembered the true round trips, so the leader was deposed. |
| A warm-up that outlasts that memory | 116 ms | |
| The objective also covers each region, 144 more evaluations | 126 ms, and 141 ms for one region | The seed had decided which region's operators counted. |

A policy with a long memory of round trips would have looked good in the second row, and would have lost to an attacker who waits. The memory
was shortened to 6 s instead, which also lets a real run of one minute reach the attack.

The search is no proof. The [calculated optimum](leader-policy.md#the-bound) without a colluding client gives 121 ms, and the search alone
reached 116. Each longer run has found a little more.

## Faults that it found

| finding | fix |
| --- | --- |
| A leader could succeed itself for as long as it liked, and censor for 20 s. | Followers skip that view. |
| A leader gave a block of 6 MB to one follower. The others waited 1.25 s for it to arrive before they fetched it, and deposed two honest leaders meanwhile: a commit gap of 1.6 s. | No such wait after a complaint, or once the view has ended: 91 ms. |
| A lone complaint of an honest leader let the faulty manager depose a later one. | Followers always second the choice of a successor. |

Three findings were errors of the light application: two permanent stalls, because it had no catch-up, and one honest leader that ignored a
session, because it had seen an earlier command only in a block.

## Other networks

These searches had 16 evaluations for each position, so they are weaker than the one on the reference network.

| network | p99 without a fault | worst p99 | highest latency |
| --- | ---: | ---: | ---: |
| round trips of 45, 25, 55, 60, 30 and 40 ms | 83 ms | 124 ms | 194 ms |
| the reference network, with pauses of up to 8 ms every second | 65 | 126 | 424 |
| the west at 200 ms from all others | 219 | 445 | 1,025 |

With the distant region, withholding votes alone gives 318 ms, because every commit then needs the west. That search also found a fault that
**remains**: a leader that starves its successor can make it fetch the base from the west, miss the timeout of its first block, and be
deposed. Nobody is accused. The search found no such case on the other networks.

## Bounds

The colluding client sends at most 1 MiB a second, and keeps at most 6 MiB without a receipt. Without the second bound, a faulty leader
saved up about 40 MB and proposed it at once. That is an operator's flood, which no leader policy prevents, and it was not measured on real
processes. Large commands travel whole in virtual time, at 1 ns and 8 ns of processing for each byte. Those costs are estimates.

## A second round of searches

The byte budget made the first bound above unnecessary, so the colluding client now sends at any rate. Strategies can also pad reports.
With the west at 200 ms, the search found 1,491 ms and ten depositions in a minute. There were four causes, and a fifth on the reference network.

| finding | fix |
| --- | --- |
| At the start, the west had heard two peers and not yet the third, and complained about that peer's view. The faulty manager added the second complaint 14 s later. | A peer that has never been heard counts as unavailable only 1 s after the first ping. A peer is too distant only once the limit's round trips are known. |
| With two managers excluded and the west too distant, the last one succeeded itself, and the west complained alone about that. | The west predicts that it is skipped, and counts as one of the two excluded. |
| The successor of a deposed leader had to fetch its base from the west, and missed its first timeout. | That timeout covers the fetch. Added to a doubled timeout, it broke `TestHonestManagersThatExcludeEachOtherKeepCommitting`, so the longer of the two applies. |
| The light application kept a command's forwarding time from an earlier view. | An error of the model: the real pool does not. |
| After a fork, the successor dropped the relayed rival of its own block. That became the base, and the relay refused a second copy for 200 ms: a commit gap of 378 to 415 ms on ten seeds. | A block from a follower is kept even if its slot is taken: 57 to 95 ms. |

**Tried and dropped** (`a3453e7`): not excluding a leader whose first complaint preceded its view. The faulty manager complains about every view in
advance, so the honest ones then disagreed about whom to exclude, and each lone opinion cost another view change.

After the fixes, a search with the west at 200 ms deposed no honest leader. Its worst p99 was 790 ms, where withholding votes alone gives 318.
