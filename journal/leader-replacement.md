# How leaders are replaced, who may trigger it, and how workers learn the manager set

## The problem

The headline is p99 latency across four regions while one of four managers lies. One-way delays there are 10 to 30 ms, so each
message delay of the protocol is a fifth of the budget, and one timeout is all of it.

## Sources

I read excerpts of these, not the papers' proofs:

- Abraham, [a comparison of PBFT, Tendermint, SBFT and HotStuff](https://decentralizedthoughts.github.io/2019-06-23-what-is-the-difference-between/).
- The README of [ava-labs/Simplex](https://github.com/ava-labs/Simplex), up to its section on the write-ahead log.
- [Two-round BFT in the Simplex style](https://decentralizedthoughts.github.io/2025-07-18-two-round-Simplex), and its
  [follow-up for n = 5f - 1](https://decentralizedthoughts.github.io/2025-08-06-5fminus1-simplex).
- The abstract of [Brief Note: Fast Authenticated Byzantine Consensus](https://deepai.org/publication/brief-note-fast-authenticated-byzantine-consensus).

## Options

I built only the last. The comparison counts rounds, and is not a measurement.

| protocol | vote rounds after the proposal | how a leader is replaced | why not |
| --- | --- | --- | --- |
| PBFT | 2 | A separate view change, after timeouts. The leader is stable. | A slow or censoring leader stays until it is proved faulty. The view change is a second protocol that runs rarely. |
| HotStuff | 3 | Rotation, with linear messages. | Linear traffic buys nothing at n = 4, and each round goes through the leader. |
| Simplex | 2 (vote, finalize) | Rotation. A quorum of votes for an empty block ends the view. | The right shape, with one round too many. |
| Simplex style at n = 5f - 1 | 1 | The same, with skip votes. | Chosen. |

Two-round commits normally need n ≥ 5f + 1. The bound drops to 5f - 1 because an equivocating leader exposes itself, so its
vote can be left out. At f = 1 that is four managers, which is what we have anyway. The price is that the design does not grow:
two liars would need nine managers, where PBFT needs seven.

With one vote round, that vote can sign the result of execution. The commit certificate is then the receipt and the worker's
order too, and no later block or second signature is needed.

## Who may trigger a replacement

Every view ends anyway, so the question is who may end one early. Any manager may cast one skip vote, which alone does nothing.
Two include an honest manager's, so the others join at once. A liar's flood of demands therefore equals its silence, and
`TestSuspectThatSkipsEveryHonestViewStaysSuspected` holds it to that.

Clients and workers cannot trigger anything. They influence only whether work is pending. View numbers never enter the cluster
state, so a leader change moves no task. When a manager casts its skip vote is a local matter: see [leader-policy.md](leader-policy.md).

## How workers learn the manager set

| option | problem |
| --- | --- |
| Ask a manager, or the leader | One liar answers. |
| Take the set that three managers report | Three retired managers, with old keys, report the old set. |
| A certificate authority | A fifth party whose key is worth more than all four managers. |
| A chain of handovers from a pinned genesis | Chosen. Each link is an ordinary commit certificate, so anyone may serve it. |

A chain proves that a set was once current, and not that it still is. That takes leases: a manager stops confirming them
when it votes for a handover, so two honest managers of the old set have stopped before the handover exists. Survivors also
change their keys and erase the old ones. Workers never need to know the leader.

Simplex's README ends an epoch the same way, with empty descendants, and keeps the old instance running for stragglers.
We drop the old core at once. The handover reaches stragglers in the greeting of their next dial, and they fetch the blocks by
ordinary catch-up, so no code runs two epochs.

## Holes in the starting design

The [starting design](starting-design.md) missed the following.

- **Descendants of a handover had rising heights.** The old epoch could certify h + 2 while the new one started at h + 1. A worker
  that had verified h + 2 would then refuse fresh orders, and one height would name two states. Descendants now repeat the height.
- **The new epoch had no agreed parent.** Managers commit different descendants, and a handover certificate does not contain the
  hash of the block that ended the epoch. The parent is now a hash of the values that all of them repeat.
- **A new epoch could not answer reads.** Its newest certificate was the handover, which a client may not take as an answer.
  Each epoch now commits an empty block first.
- **"Prefer a lock to a skip" helps the liar.** Its header and two early skip votes make a lock, so a skipped liar could hand
  its block only to the next leader, whose followers would have to fetch it. The oldest lock that justifies the view wins.
- **"A locked block is pending work" never ends.** The next leader enters on the lock, just before the commit, and would
  propose an empty block, which locks in turn. It now waits one round trip if it has no other work.
