# Secret shares travel with the order

## The problem

With a liar, the effect p99 was 15 ms above the ack p99 on one seed and 39 ms on another. I suspected the block budget, and then the
pacing of orders. Neither was it: of 3,200 commands, none had a change deferred to a later block. The slowest 1% of task changes were
all starts, and splitting them by service showed why:

| from the first manager's commit until the start | starts | p50, ms | p99, ms |
| --- | ---: | ---: | ---: |
| without a secret | 2,517 | 16 | 37 |
| with a secret | 324 | 59 | 102 |

A worker asked for shares only after it had verified the order, and each manager then did the read wait. That is a round trip to the
second nearest honest manager, plus up to one view. The p99 depended on whether a seed gave a secret to a hot service.

## What the read wait guarantees

Less than I first assumed. A worker that is stolen while it has a task can poll, and gets the secret under any rule. The wait protects
against a worker stolen *after* its task was removed: three managers signed the removal, and each of them refuses once it has voted, even
if it has not seen the commit. Only the fourth can release a share, and one share is useless. With a liar among the signers, one lagging
honest manager completes the two shares. That was always so.

## Options

| rule for a pushed share | guarantee | cost |
| --- | --- | --- |
| Any committed state | None: a signer of the removal may push an older order. | |
| The freshness rule of leases | Holds only 2 s after the removal. | |
| A read wait before each push | The same as for a request. | The next leader has always voted by then, so its share is a view late. |
| The task is in the committed state and in every executed, uncommitted one (built) | The same as for a request. | A list of the states that the consensus core holds anyway. |

The first three were rejected on paper. The last works because a manager executes a block before it votes for it. Every vote of this
process is therefore for a state in that list, or for a height that has committed. The votes from before a restart are covered by
requiring one finished read wait, as a lease does. A fork in the list can only withhold a share, and the worker then asks for it.

## Details

- Shares go with the tasks whose IDs are above any that the stream has carried, and not with new specs. A worker erases a secret once its
  task has started, so a second replica needs the shares again.
- A stream's first order carries none. Otherwise every reconnection would send the secrets of all running tasks.
- A worker asks a manager only when that manager's order has arrived without a share, or after 250 ms. An older manager pushes none, and is
  asked at once.
- A worker keeps a pushed share only until the pass that follows. The third and fourth usually arrive after the start, and together they
  would open the secret.
- A manager decrypts each share once per committed state, so a deploy to 2,000 workers does not hold up the order loop.

## Result

Commit `f6b21aa` alternated with its parent, at peak load on the reference network, 15 s each, on a shared machine. Effect p99 (and ack p99), in ms:

| case | requested | pushed |
| --- | --- | --- |
| no fault, seed 306 | 129 (122) | 126 (124) |
| no fault, seed 307 | 145 (124) | 125 (122) |
| no fault, seed 308 | 122 (118) | 119 (118) |
| `slow` on manager 2, seed 301 | 179 (167) | 167 (159) |

The gain is mostly that the seed no longer matters.

The start still waits for the second honest manager, while an order needs only the first.
