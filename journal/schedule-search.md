# Searching the simulator's schedules

**Ported.** This entry describes the unreleased commit `caa1d95`, to which its tests and figures belong. The product keeps its stricter checks of the window and of allocations, and has
no early blocks. The count of failed terms, which failed seed 2873, [is gone](leader-tolerance.md). That seed now waits 960 ms, which is the longest of 6,000.
With the count, their longest wait was 1,650 ms.

## Problem

Ported to release 0.2.0, the generic tests missed two of its known faults, the repeated block that saturates the event loop and the
two votes that are false evidence. They rarely found the serial fetch and the dropped proposals (block budgets).
A review then found a permanent halt in the new early blocks, beside which all schedules had passed.

Each of these needs several rare steps in a row, and the probabilities of independent draws multiply.

## What was built

| part | why |
| --- | --- |
| A search that replays a run up to a rare state, and reseeds it there | Each step then costs its own probability, and not the product. A path is a seed and a list of reseedings, so a failure still replays. |
| The forker | The adversary draws each part of a message separately. In 2,000 searched runs, honest managers never voted more than once on each of two forks with different parents. |
| An evidence oracle for all kinds of statement | It had compared only block votes. It uses the clients' own test. |
| A work oracle for every peer, and for the steps that a faulty message causes in vain | It had counted only the faulty manager's messages. |
| The wait of each command as a measured value | The bound of 2 s stays. It counts from the submission, and guides the search. |
| Fixed shapes of responses, and mutations of a running program | A random response rarely repeats what has just cost the most. |

The tests name no fault, but the forker was tuned with the false evidence and the halt known, and its states were chosen then. So these results
show that the kind is covered, not that the next kind will be.

## Results

The runs used the small limits, with those of 0.2.0 scaled in the same way. Each oracle ran with the others off, since the served filler ends a
fifth of the runs. A search stops at its first violation.

| fault | before | independent seeds | runs that a search needs |
| --- | --- | --- | --- |
| 0.2.0: the halt | Its cause in 212 of 1,000 seeds | Its cause in 206 of 1,000. The halt in none of 2,000. | No search for the halt finished in its time. |
| 0.2.0: the serial fetch | 118 of 2,000 | 141 of 2,000 | See below. |
| 0.2.0: dropped proposals | 14 of 2,000 | 20 of 2,000 | 34, 115 and 311 |
| 0.2.0: the repeated block | Missed | None of 600 | Not found in searches of 600 to 2,000 runs, about 15,000 in all, on several versions of the composer |
| 0.2.0: false evidence | Missed | None of 4,000 | 722, 876, 967 and 1,415. Of six more, four needed 210 to 1,816, and two over 2,000. |
| The halt of early blocks, on b73178a | Missed | None of 6,000 | 1,694 and 4,549. Two more needed over 6,000, and six over 1,500. Both paths pass with the fix. |

Most hits for the serial fetch follow from the served filler. With serving fixed, 13 of 3,000 seeds remain. The three that were read fetch one
block for each round trip, which is that fault's symptom. But all 13 also fail with a fix of the known trigger, the leader's spent budget, so that
trigger was not shown to be found.

The present code (af83304 to b259f0e) had no violation of safety and no false evidence in 6,000 seeds and 15,000 searched runs of the forker. It had
none in 800 seeds of the work oracle, whose peak was 17 of 48 KiB. One of 6,000 seeds of the composer fails, as described below.

## What failed

- **The search with the plain adversary.** 30,000 runs found no false evidence. It needs an adversary that can make the next step at all.
- **One forker with independent choices.** The choices that the halt needs (short forks, a common trunk, a starved manager) cut the searches
  that found the false evidence from 6 of 6 to 1 of 10. Each run now draws one of two kinds of fork.
- **The repeated block.** It needs a budget that is exactly full of one withheld block's descendants, and then copies of that block. The search
  reached 131 held headers above one missing block, but never the rest. Three things did not help: the exact number of held headers as a state,
  preferring the highest use of each resource, and a lower allowance for repeated messages, which 5 of 300 seeds of the present code exceeded.
  At small limits the fault is also a sixteenth as large. Its kind, work in proportion to the held blocks, is a planted bug that the oracle catches.
- **The cost of a single message as a state.** Some messages allocate 30 times their allowance once, and drew the search away.
- **A tighter bound on latency.** The simulator deposes honest leaders, as described below, and about 3% of the seeds wait for over 550 ms.

## What it found in the present code

- After two depositions, a silent leader kept its view for up to 1.4 s, even with evidence against it. An accused leader now gets no backoff.
- **Open: seed 2873 of `TestComposedSchedules` waits for over 2 s.** Three honest leaders are deposed, and the backoff then gives a silent leader,
  whom nobody has accused yet, 1.9 s. The depositions probably come from the simulator: the ledger forwards no commands, which reach the managers
  up to 200 ms apart, and most seeds certify false round trips. Without both, that seed waits 377 ms, and the worst of 3,000 waits 904 ms.
  My first guess blamed the false round trips alone, but the seed fails in the same way without them. The test is unchanged.
- A follower drops the unjustified early block of an honest leader if the previous one has forked, and fetches it later. That costs one round trip,
  so the oracle for dropped proposals exempts a first block without a justification.
- The oracle for the window was wrong. A manager executes final blocks at any height, and can vote for one before it reaches the certified
  descendant. The oracle now exempts a block that was final without that vote.
