# Budgets for blocks that wait for execution

## Problem

Release 0.2.0 charged a waiting block to the peer that had delivered it, and served any block that it held. Two honest skip votes lock
any last header of a skipped leader, so that leader could make honest managers fetch its filler from each other. A review showed:

| attack | effect on 0.2.0 |
| --- | --- |
| Filler that descends from a withheld base fills both honest peers' budgets at one follower. | The base is refused. Commits stop, also after the faulty manager is killed. |
| The leader fills its own budget, which turns off the parallel fetch of its blocks. | One block for each round trip: a gap of 5 s, or 12 s with a region at 100 ms. |
| Filler fills an honest leader's budget. | Its proposals are dropped: p99 4.9 s. |
| A refused block is repeated, and each copy sorts all held blocks. | 0.63 MB/s saturates the event loop: p99 8.8 s. |
| Two forks of one view start at different heights. | An honest manager votes twice at one index, which clients accept as evidence. |

A million simulated schedules had passed, because none of them filled a budget.

## Options

Only the last was built. The others were rejected by argument.

| option | why not |
| --- | --- |
| Serve only executed blocks, and keep the budgets of the senders. | The faulty manager can deliver a needed block first, and then displace it from its own budget. During an upgrade, peers also still serve filler. |
| Charge the block's signer. | The faulty leader signs the base too, and fills its budget with descendants of it. |
| Evict the least recently needed block. | A follower that lags evicts exactly the block that it needs next. |
| Charge each voucher, and recompute the charges in each search. | Chosen. What is held depends on what is needed now, and not on the order of arrival. |

It replaced three limits for each peer, the displacement, and three levels of demand with one budget and a mark and sweep. The
[resource rules](../docs/internals/resources.md#consensus) have the argument.

## Wrong guesses

- **Dropping the proposals of a past view at once.** A view can have two locks, and the next leader may use the higher one. The composer
  found the needless fetch in 20 of 1,705 seeds. Past proposals now keep one window.
- **Guessing the missing ancestors from the highest executed block.** A leader that gives one follower another fork makes that guess 0 for
  each block, so 0.2.0 had a second way to a serial fetch. The second request now asks for the whole chain.
- **Asking the sender of a commit certificate for its block.** The faulty manager can be the first to send it, which cost a timeout of
  200 ms. The signers are asked now.
- **Allowing one repeated request at once.** With large responses that doubles the bytes on a slow link. The pause now grows with the size.
- **A share of time is enough.** Inside its 20%, a peer could still hold the loop for 9.5 ms with one response of 15 MiB, and so depose
  honest leaders. Payloads are now hashed on the stream, and responses are split. A throttled leader could also delay its own blocks
  unnoticed, because they were timed from before the queue.
- **Counting allocations with `runtime/metrics`.** It counts whole spans, and that noise exceeded the signal. `ReadMemStats` is exact.

## What the composer finds

These runs used the code of 0.2.0 with the small limits. Its programs name no attack, but they were written with the attacks known, and
three of its checks state resource rules. The bound of 2 s alone found none of the five in 20,000 seeds.

| fault | found |
| --- | --- |
| The halt | Its cause, a served block that nobody has executed, in 212 of 1,000 seeds. Never the halt itself. |
| Dropped proposals | In 7 of 1,000 seeds, with the check of served blocks off. |
| The serial fetch | With serving fixed, 6 of 3,000 seeds had a run of short responses. Always requesting ancestors removed one of them. The other five were not analyzed, and pass now. |
| The repeated block | No. Four of 6,000 seeds exceeded a tighter bound on allocations, and the two that were profiled did not reach that code. |
| The repeated index | No, and neither in 30,000 random schedules. The model finds it in a trace of 12 steps. |

It also found a command of more than 2 s under the leader policy of 0.2.0, which had skipped three honest views before a silent leader's.
The present code passed 4,000 seeds with the ledger, and 500 with the production pool and state machine.

## Real processes

Each run was 28 s of peak load, with the attack for 24 s, on 32 cores that other work kept at a load average of 40 to 310. The figures
are therefore no measurement of a target: the controls vary more than the attacks. No run had a violation, and no attack a commit gap
above 250 ms. The table has the effect p99 in ms, for each run in which the attack took place.

| faulty manager | reference network | one region at 100 ms |
| --- | --- | --- |
| silent leader, as a control | 341, 196, 266 | 311 |
| `block-base-fetch` | 120, 165, 211 | 335 |
| `serialize-fetch` | 215, 229 | 304 |
| silent follower, as a control | 421, 494, 364 | 210, 189 |
| `fill-peer-budgets` | 236, 294, 297 | 189 |
| `displacement-flood` | 165, 157, 223 | 208 |
