# Other commands beside a drain, a large deploy and a flood

The aim: at peak load on the reference network, one large job keeps the effect p99 of the other commands within twice its
usual value, which was 123 ms. All runs are single ones of 12 to 25 s on a shared 32-core machine with a load average of 25 to 210.
Runs of one build differed by more than some of the changes below.

The job comes from an operator of its own, and is drawn after all other events, so the other commands are the same with and
without it.

## A deploy of 100,000 replicas

The benchmarks of the state machine had predicted short blocks. On the cluster, the other commands had a p99 of 391 ms.

Wrong guesses:

- **The workers' fsyncs delay the managers' on the shared disk.** With the workers on tmpfs, p99 was 485 ms. It did
  matter once the larger cause was gone.
- **The backlog's budget is too large.** A fixed 256 changes gave 297 ms, against 601 ms for a second run of the unchanged
  build, but a fixed 128 gave 920 ms.

That the smaller budget did not help was the clue. Listing the changes of each block showed 96 in most and about 2,000 in every third. The
large service soon had tasks on every worker, so each drain by another operator made it a foreground service, and it then
spent the whole foreground budget on its own missing replicas. The benchmarks had no drains beside the deploy.

| change | changes of the deploy in a block | others' p50 / p99, ms | the deploy takes |
| --- | --- | --- | --- |
| before | up to 2,000 and more | 121 / 391 | 10.8 s |
| a service that is already behind gets only the short foreground turns | 300 to 700 | 113 / 258 | 14.2 s |
| and a fixed backlog budget of 256 (not kept) | about 200 | 104 / 322, with one stall of 322 ms | 19.5 s |
| and instead at most three backlog turns for a service (kept) | about 290 | 105 / 267 | 16.9 s |

After the first fix a feedback remained: a slow block collects more commands, each adds to the budget, and the next block is slower.
A fixed budget ends it, but does not grow with the command rate, whose rolling updates run from the backlog. The limit on turns ends it
for one service only. Its gain is within the noise of these runs: the p99 of the median second went from 193 to 185 ms.

Another seed of the kept build gave 147 / 357 ms over 25 s. In that run the seconds before the deploy already had a p99 of 142
to 237 ms, and the managers skipped 65 views of an honest leader.

The lab's 2,000 workers sync their marks to the managers' disk, once for each order, which a real fleet does not. With the workers'
directories on tmpfs the kept build gave 104 / 168 ms, and 192 ms in its worst second, with no skipped view, and with another seed
112 / 205 ms and 243 ms. **The aim is met only
in that setting.**

In a profile from before the fixes,
execution was 13% of a manager's CPU, building orders 13%, writing to workers 14% and collecting facts 11%. Orders are built on all cores just when the next
block is executed.

## The others

| scenario | others' p99, ms | p99 of the worst second |
| --- | --- | --- |
| 200 drains at once | 134; 188 with another seed | 184; 268 |
| Partition of a region with its manager | 119 | 256, when the manager is lost; 125 during the evictions |
| One operator offers 40,000 commands/s | 136; 150 | 148; 176 |

The long block of a mass drain needed no tuning. A flooding operator gets 256 commands a block, about 5,000 a second, and the rest is refused
for lack of credits.
