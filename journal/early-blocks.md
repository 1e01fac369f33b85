# Early blocks: a handover without a gap

## Problem

With one region at 200 ms, the search beat the [model's bound](certified-round-trips.md#thirty-random-networks) even without deposing anyone. The faulty manager only
withheld its votes and asked for false rejoins. A last block is locked by two followers' votes, so the successor waited 200 ms for the distant one, ten times a minute.
That is 3% of the time, and so it sets the p99. The model has a hole here: it counts no handover between two honest managers.

## Options

In virtual time, at 400 commands/s for a minute, under the worst stored strategy. Each cell is the effect p99 of all commands and of the worst region, in ms, on two
random networks whose bounds are 341 and 398, and 346 and 401.

| option | first network | second network | cost |
| --- | --- | --- | --- |
| Wait for the lock | 365, 441 | 396, 447 | |
| Terms of 28 s instead of 9 | 329, 386 | 352, 389 | A leader can omit one manager's reports for a whole term, and only rotation ends that. |
| Early blocks (**kept**) | 321, 358 | 328, 369 | 70 lines in the core, and one more way to lose a view |

Longer terms were one constant. I rejected them because evictions need three managers' reports, and an oversized report waits for its signer's own view. Timing the leader for
relayed reports would have repaired that, but a faulty signer could then frame it.

[The first attempt](early-proposals.md) at proposing before the lock lost, in a protocol with one block for each view. There, an unjustified header could become a lock that ended no view.
Now an early block is always open, so the ordinary closing votes end its view, and it occurs once in 9 s.

## What the design has to prevent

| hazard | rule |
| --- | --- |
| The successor votes for its own block although the view has another base. | No vote before the lock. The model finds a violation of agreement without this. |
| The faulty manager names an early block in a closing vote, and only the successor holds it. | A lock on an unjustified block is not used. |
| A restart restores the block without its justification, and ignores a second copy that has one. | It is journaled only with the first vote. The header alone is synced before it is sent. |
| Followers would have to keep an unjustified payload. | The first block is empty, and is restored from its header. Its descendants wait in the leader's budget, as always. |
| The burst of waiting blocks counts as the leader's delay. | The first block counts from the arrival of its header. |
| A follower takes the early header for proof that the leader has the lock, and does not send it. | The leader always gets the justification. |
| A manager that lost its disk may have proposed ahead. | Early views lie within the three that a rejoin skips anyway. A header there proves no stale journal. |
| The previous leader forks its last block. | The successor resigns at the evidence, so its view is skipped while the lock on the other branch forms. It is not excluded. |
| That skip gives the same leader the next view. | A manager with evidence against it leads no more. |

**Wrong guess:** for the last row I first let the policy complain about any manager that had just been accused. The test in which honest managers accuse each other then
committed nothing. The rule now needs evidence.

A forked last block gives a highest latency of 140 ms on the reference network. Release 0.2.0 would drop an early block and fetch it again, so early blocks start with the certified round trips.

## What a review found

A second reader found three faults in the first version, which the model and the simulator had passed. All need a fork of the previous leader.

| fault | effect | fix |
| --- | --- | --- |
| Only the faulty leader's closing vote locks the last block. It gives that vote to one follower, which has already entered the view on another base and so announces no lock. That follower's vote makes the early block the base. The successor holds it as unjustified, and therefore never fetches it. | A permanent halt once the faulty manager is silent. The model misses it because all its managers see the same certificates. | The successor discards an unjustified chain when it has closed or left that view. |
| The leader chooses the view before its own next one, and shows the second header only to the successor. That one resigns, and the others know no fork, because evidence is sent only once in an epoch. A ping that says "not voting" for 1 ms makes each view count as deposed. | It leads for ever, and its own failures raise its limits. Effect p99 631 ms and a maximum of 1.26 s in virtual time; now 93 and 119 ms. | Evidence bars a manager from leading for the epoch, unless there is some against several, which release 0.2.0 could be made to store. The backoff counts no second failure of one leader, and does not apply to an accused one. |
| The other branch commits, which deletes the early chain. | The successor neither proposes nor resigns, so it is deposed after a timeout. It may not even see the fork. | It resigns, and compares each final block with the headers that it holds. |

**Tried first** for the second fault: resign only after entering the view on another base, so that the fork is in honest votes. That raised the highest latency after a forked last block from
about 160 to 300 ms. Resigning at a follower's conflicting vote cost nothing, but the leader can have the other two commit before that vote arrives, and they then ignore it.

## Checks

The model has the new step, and two weakened rules that it must refute. One of its properties states that only a fork keeps the lock from forming. Three of four simulator seeds
now certify round trips, and 1,000 seeds reach every statement of `early.go`. Two of six planted bugs survived my first tests: the successor had resigned before it could vote, and the followers
already held the lock when the block arrived.
