# The liar, and the takeover test

## Problem

A fault test is worth only as much as its attacker. A liar that is caught in its first view tests little, and one whose lie never
leaves the process tests nothing. The product binary must hold no Byzantine code.

## Decision: wrap the network of a real manager

Two other designs were considered and not built. Hooks in the consensus core would put lies into the product. A separate Byzantine
implementation would need its own state machine to vote for valid checkpoints. The wrapper gets valid blocks, votes and orders from the
real manager, and edits, delays, drops or re-signs them.

The price is that it cannot execute a block. So a lie that needs a valid vote for an altered block works on the input instead: `censor`
and `drop-status` remove commands and reports before the manager sees them. When the censored command is the only work, the manager has
nothing to propose, and is suspected for a timeout instead of an omission. `equivocate` needs no execution: an empty payload is always
valid, and so is the same payload under a header with another rejoin nonce.

Every behavior also withholds all help that cannot be attributed, so each figure under a lie includes the cost of waiting for the slowest
honest manager. The liar helps again while a peer is absent, because a stopped cluster exposes it.

## Which lie costs most

Effect p99 in ms, on the reference network with manager 1 lying from 2 s: 40 workers, 600 tasks, 400 commands/s, 20 s, data on tmpfs.
Three runs shared a 32-core machine with other work, so compare within a column, and roughly. No run had a violation or a refusal.

| behavior | load average 21 | 160 to 200 | 75 to 125 | skipped views (of about 520) |
| --- | ---: | ---: | ---: | --- |
| none | 116 | 161 | 127 | 0 |
| help withheld only (`skew-clock`) | | 177 | 146 | 0 |
| `slow-unsuspected` | 139 | 179 | 149 | 0 |
| the same from its start, with inflated round trips | | 210 | 169 | 0 |
| a constant 15 ms | | 175 | 162 | up to 81 |
| a constant 30 ms | | 176 | 168 | up to 108 |
| `slow` | 159 | 192 | 174 | 109 to 122 |
| `view-change-flood` | | 216 | 159 | 16, 0 |
| `frame-peers` | | 198 | 168 | 14, 0 |

- Our guess was that staying under the thresholds would be the worst lie. It is not: it adds 2 or 3 ms to withholding help. Being caught
  costs the cluster more, because of the late proposal itself and the skipped views after it.
- Inflating the round trip pays only if the peers never saw the true one, since they keep the minimum for up to 4 minutes. From the
  start it added 20 to 31 ms, and no manager suspected anyone. By the rule, one that lies for 4 minutes gets the same. The cap of twice the
  median round trip is what bounds it.
- `frame-peers` and the flood caused suspicions and skipped views only on the overloaded machine. Otherwise at most one manager
  suspected a peer, and no view was skipped.

One further run of each of the 16 behaviors had no violation either. Its latencies are useless: the load average reached 235.

## Mistakes

- **Gossip names no epoch**, and the wrapper passed every message of another epoch unchanged. `forge-status` forged no report, and every
  check of the promises passed. Only the assertion on the liar's own counters failed. Every test now asserts that its lie was sent.
- **The first `equivocate` never sent two proposals.** Its conflicting votes got it suspected before its first view, and a suspect's views
  are skipped. It now begins as leader. The demo restarts the managers between attacks for the same reason.
- **A flood of skip votes can convict its sender**: the lock in its own next proposal may hold its manager's real block vote for a view that it
  also skipped. The liar swaps in the skip vote, which leaves the lock valid.

## A product bug that the liar found

Four tests took 10 s instead of 1 s, because the liar was suspected before it had lied. In 8 of 8 new clusters all three peers suspected an
honest leader of omitting a command. The first command cannot execute until a block has moved cluster time from 0, and the omission check
looked at the state after the block, so the block that unblocked the command was blamed for its whole age.

## The takeover test

The stolen manager runs as a child process with its garbage collector off, so that its memory keeps all that was ever on its heap and
nothing of the test's. The test reads about 300 MiB through `/proc/PID/mem` (467 MiB under the race detector) and searches it, the decrypted
traffic and both directories for 18 values in four encodings. Each source must yield exactly its positive controls.

Eight bugs were planted to see the test fail:

| planted bug | caught by |
| --- | --- |
| a worker ignores the certificate's signatures | choose placements |
| cluster time is the highest clock | move cluster time |
| a block's command signatures are not verified | issue a command |
| one report confirms an exit | forge status |
| one reply answers a read | feed a false view |
| the key commitment is the data key | the search of memory and traffic |
| old keys are not erased | the replacement test |
| one claim of silence evicts a worker | **at first nothing** |

The last one survived because the honest managers reported the worker as heard, and it was up again before the test looked. The tests and
the demo now read the event trail.

## Holes in the starting design

The [starting design](starting-design.md) missed the following.

- "A stolen manager cannot choose placements" is true only of a given order of commands. A leader orders different sessions within its
  block, and placements depend on that order.
- Pinned sets make old signing keys valuable forever: three of one epoch can mislead a worker or client that still pins it. Erasing old
  keys is part of the safety argument, so key directories must not be backed up.
- A join token's holder chooses the worker's name and capacity, and so can attract tasks and their secrets. Only labels are safe to
  constrain on.
- The recovery key cannot be changed in a running cluster. Its theft needs a restore with a new one, and new secret values.
- A restore makes the restoring key the administrator. After the theft of that key, restoring with it would let the thief back in.
