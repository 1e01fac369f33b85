# Pipelined views

## Problem

With one block in each view, a command waited about 40 ms for a proposal, and a quarter of the commands went through the most distant
leader. Effect p99 was 124 ms without a fault, where the network allows 60. Three faults of the old core had one cause, that views
rotated whether or not anything committed: with one honest manager down, the faulty one could grow the uncommitted chain by thousands
of blocks, past the limits of catch-up and of receipts.

The starting sketch was: a view holds a chain, a complaint binds nobody, and three view-change messages select the next base. Its rule
for one view had been checked exhaustively. [consensus-model.md](consensus-model.md) has the model across views, restarts and epochs.
The model and the core were written side by side, not one after the other; the model's seven conditions were compared with the core before it first ran.

## Where the result differs from the sketch

| sketch | built | why |
| --- | --- | --- |
| A header carries its index in the view. | Position is (view, height). | Checkpoints already have both, so certificates compare without a header. Heights repeat only after the end of an epoch, and such a child must open a new view. |
| What clients and workers verify does not change. | The same bytes, but the top 24 bits of a checkpoint's view hold the block's index. | **A hole in the sketch.** A released client takes any two block votes of one view for evidence, so a faulty manager could have "proved" every honest one guilty to it. With the index, it sees a view for each block. Evidence stored by the old release still verifies. |
| The old protocol is close to one block in each view. | It is exactly that case. | A header that is first and last has the old encoding, a closing vote on no block is the old skip vote, and "a last header and two non-leaders" is the old lock. Feature level 1 costs one file of 60 lines instead of a second core. The same lock ends a planned term one vote sooner. |
| A leader records once that it leads. | It syncs its first proposal. | The same cost, no new record, and it is what the old protocol needs anyway. |
| On the commit of a rejoin nonce, all skip the views that the rejoiner could have skipped. | Only the rejoiner does. | **A second hole:** nonces are free, so one manager could have forced view changes at will. A leader shortens its term for a nonce at most once in two minutes. If the rejoiner's vote is needed, the commit timer ends those views. |
| A timeout sends a complaint. | The capped timer runs only while the leader owes a block. | See below. |
| The log, then a high-water mark, is synced before a vote. | One journal in the key directory. | One sync instead of two for a vote, and none instead of two for a proposal. It also makes the loss of a data directory harmless. |

## Keeping the uncommitted chain short

Options:

1. **Propose the base again** instead of a child, as PBFT does. A checkpoint names its view, so a block would have several checkpoints, and
   snapshots and receipts would need an equivalence between them. Not built.
2. **Raise the limits.** Any limit has a duration of outage that passes it. The limits went anyway, but memory would still grow by
   about 900 blocks an hour at the 4 s timeout.
3. **Do not change the view when that cannot help.** If three honest managers are connected, a block that one of them voted for commits
   without the leader's help, because the others fetch it. So a missing commit is no reason to replace a leader, and while a manager
   other than the leader is unavailable, either the leader is honest or two have failed. The commit timer then doubles without a cap. A
   term starts with its first commit, so planned rotation stops too.

With option 3, `TestUncommittedChainStaysShortWhileAManagerIsDown` stays under 256 blocks after an hour, and commits resume within 10 s.

## Bounding what a peer can make a core hold

The old core created an entry for every hash that it heard of, and counted entries against quotas; one path forgot the quota. Now a
block exists only once its payload is held, and everything else has a fixed slot: one header for each height of a view, one vote for
each signer there, one lock for each peer and view. A second header in a slot is evidence. A chain is executed only when all of it is
held, since otherwise a faulty leader could offer valid prefixes without end.

Long runs of skip certificates had the same shape as the long chain: 2,730 skipped views would have exceeded the signatures allowed in
one message. They now travel in pages of 32.

## Gain

The first runs on real processes, one each, before any tuning, against the published figures of 741d9ee:

| measure | 741d9ee | pipelined, with one sync |
| --- | ---: | ---: |
| effect p99, reference network (30 s) | 124 ms | 66.9 ms |
| effect p99, no delay (15 s) | 14.2 ms | 6.2 ms |
| ack p50, no delay | 5.5 ms | 2.8 ms |
| commit gap when the leader is killed | 229 ms | 92 ms |
| cores of a manager at peak | 0.61 | 1.30 |

### Each change by itself

A build that keeps one block in each view, but has the signing journal, separates the two changes. It ran in turns with the pipelined build on a
quiet machine, at `ba684e9`, for 25 s on seeds 1301 to 1303. The first column is from other runs, of 60 s.

| effect or ack, ms | 741d9ee | one sync, sequential views | one sync, pipelined |
| --- | ---: | ---: | ---: |
| effect p99, reference network | 118 to 121 | 117 to 121 | 69 to 75 |
| effect p99, no delay | 11.0 to 11.2 | 10.1 to 11.1 | 5.9 to 6.7 |
| ack p50, no delay | 4.8 | 3.7 to 4.0 | 2.6 to 2.8 |

So the single sync gains about 1 ms, and pipelining, with its choice of near leaders, 47 ms across regions and 4 ms of the p99 without delay.
The [leader policy](leader-policy.md) and the [limits on expensive blocks](expensive-blocks.md) have their own entries.

### Each millisecond of a command

The same pipelined runs had a timestamp at each stage. Each command was followed along its critical path: through the leader, the third voter, and
the manager whose receipt arrived first. The table has the mean of each stage in the middle run, without the network's nominal delay.

| stage, ms | reference network | no delay |
| --- | ---: | ---: |
| The client signs and sends, and the leader decodes | 0.35 | 0.23 |
| The leader verifies the signature | 0.07 | 0.07 |
| The command waits for the next block, which is built and signed | 1.03 | 0.18 |
| The block travels | 0.42 | 0.29 |
| The follower verifies the header, and the block waits for the event loop | 0.12 | 0.14 |
| Execution | 0.37 | 0.21 |
| The vote is signed and synced | 0.76 | 0.85 |
| The vote travels and is verified, and the block commits | 0.47 | 0.16 |
| The receipt is built | 0.12 | 0.05 |
| The receipt travels and is verified | 0.45 | 0.43 |
| **Sum** | **4.2** | **2.6** |

The gap to the network's floor has thus fallen from 14 ms to 4 ms in the mean. Without delay, the one remaining sync is a third of the latency, and the four
hops are over 40%. etcd's 2 ms has the same sync but neither TLS nor signatures. Halving the blocks a second saved 0.15 of 1.55 cores in one pair of runs
on a busy machine. It was not kept, because a faulty leader may add the longer block interval to its delay.

## Wrong guesses

- I expected to need a mode switch for the upgrade. Choosing the encodings so that the old messages are special cases removed it.
- The first policy accused a leader after two timeouts in successive terms. With every manager stalling for up to 400 ms, it accused an
  honest one. An omission now counts only while the leader's other blocks keep arriving.
- It also allowed a leader the *highest* tail of the others. A manager that delays its votes raises the others' tails whenever one
  honest manager stalls, and so bought its own slack: it led 15% of the time. Against the lowest tail, it leads 2%.
