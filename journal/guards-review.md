# A review of the guards

A reader who had written none of them compared these guards with their documents: operator bounds, approvals, the event history, the byte budget,
the charge for a leader's reports, the relay, and the copies in the signing journal. Each fault below was first reproduced by the test that it names.

## Fixed

| fault | fix | test |
| --- | --- | --- |
| An administrator whose budget in the stream `access` was exhausted could not suspend or remove a key. One large command overdraws that budget by minutes. | A revocation needs no budget. Its event is still charged, and a repeated suspension is not exempt, so each exempt event follows one that needed a budget. | `TestExhaustedBudgetDelaysNoRevocation` |
| A faulty peer could keep a backfill attempt open by responding "missing" just before each timeout: 20 s for each segment, or two days for a full archive. Honest peers that had failed once were not asked again meanwhile, and no expired file was removed. | An attempt ends 30 s after only one peer is left in it. | `TestStallingPeerCannotDelayTheBackfillAfterHonestPeersFailedOnce` |
| An export verified with `"signer":"alice","signer":"admin"` in a line, or with a whole forged event before the real one. `grep`, and any parser that takes the first value, then showed the forgery. | The JSON parser, which the gateway shares, refuses a repeated member. | `TestEveryEditOfAnExportFailsVerification` |

A timeout for the whole backfill attempt was the first idea. Every attempt starts at the newest segment, so a few hundred that no peer has would have
starved all older ones. That is now possible only while one honest peer is down and another peer is faulty.

## Suspected, and wrong

These were settled by reading the code, except for the third.

| guess | why not |
| --- | --- |
| Tasks that are slow to stop hold reservations beyond the CPU quota. | A task releases its reservation when it leaves the assignment. |
| A peer that reconnects leaves one segment in memory for each closed stream. | The wait for the rate limiter ends with the stream. |
| The pool and the block check disagree about the byte budget, or one session starves another. | `TestEveryCommandOfCompetingSessionsGetsIntoAValidBlock` is new, and passes. It fails if the pool ignores the bytes that it has already selected. |
| Invalid UTF-8 in a name or a task's message makes every later export fail. | Each such text is made valid before it enters an event. |
| The kept rival of a fork, or a block that is journaled before its execution, gets a vote. | A vote needs the slot's first header and a valid block. Restoring a journaled block does not make it valid. |
| A stale slot of the signing journal revives or hides a record. | A valid copy is restored before its offset is reused, and each generation has its own salt. |

No sequence of commands was found by which one administrator makes a change that needs two, or by which all are locked out.

## Changed fault tests

| test | verdict |
| --- | --- |
| `TestWaitingRequestsAreBoundedInBytes` | As strict. It fails with a limit of 128 MiB, and with one of 32 MiB, because it now also checks for an early refusal. |
| `TestManagerOutagesMarkNoWorkerDownAndMoveNoTask` | Too weak. Without the grace period after a manager's pause it passed on virtual time, and also in one run on the real clock. The hung managers' late replies looked like an overload, which raises the heartbeat timeout to 10 minutes. A new case stops all workers first, and failed in three of three runs without the grace period. |
| `TestPreviousReleaseRefusesUpgradedKeysUntilTheyAreReset` | Weaker: nothing required the refusal of the log any more. It now also stops the manager with SIGTERM, and then requires that refusal. |
| `TestLeaderPausesOnlyWhileCommitsAreLate` | Stricter. The old range of 5 to 15 ms accepted the 9 ms of a divisor of 1. The new one fails with a divisor of 1 or 3, and with a negative pause. |

## Left

- An administrator that learns the ID of another's approval, and gets ahead of it in a block, can cancel it. That takes a faulty manager, and
  administrators have only 256 unexpired cancellations together. Exempting approvals would let a command apply after its cancellation was confirmed.
- In a cluster without workers, half of the capacity is 0, which means no quota. A key with a prefix then reserved 64,000 CPUs.
- An administrator without a budget cannot create or approve a proposal, even one that removes a key.
- A worker can add to an honest leader's report by sending status updates to it alone. The estimate for a full report is about 11 ms, and each update
  must be news about one of that worker's tasks. Whether many workers can depose a leader in that way was not measured.
- `verify` accepts a file from which an inner checkpoint was removed, or in which events of different streams changed their order. No event changes.
