# A replacement without the recovery key

## Problem

`manager replace` needed the recovery key whenever the cluster had a secret. That key opens every secret, and it had to come online during an incident,
such as a takeover. [Resharing](../docs/internals/resharing.md) has the protocol that replaces it, and its argument.

## Options

These were compared by reading. Only the chosen ones were built.

| question | choice | rejected, and why |
| --- | --- | --- |
| Who learns the data key? | Nobody: each survivor splits its share again. | The survivors send their shares to the client. An administrator's machine would then hold every data key, which is what the recovery key does. |
| How is a dealer checked? | The three survivors' points must be collinear. | Feldman commitments that the writer stores. They would identify the faulty survivor and tolerate it, but existing secrets have none, and only the recovery key could add them. |
| Who carries the messages? | The client, and the result is the existing `ReshareSecret`. | The log. It would keep every dealing, for whoever later steals two staged keys, and the state machine would need curve arithmetic. |
| What is signed? | A batch of 64 versions. | Each version, which adds 26 signatures and verifications to each and proves no more. |
| What does a faulty batch do? | It ends the run, and voids nothing. | Counting its versions as unverified. With `--void-unverified`, a corrupted message could then void 64 secrets. |
| How does a dealer compute? | With CIRCL's scalar operations. | `secretsharing.New`, which keeps copies of the share and the slope that no caller can overwrite. Members use that package. |

## Figures

`go test ./internal/e2e/timings -run '^$' -bench Replacement -benchtime 1x` ran three times, with both methods alternating, on a shared 32-core machine at a
load average of 40 to 90. The cluster has 10,000 secrets and no workers, in one process. Each time includes the learner's catch-up and the final lease of 6 s.

| method | replacement (s) | longest gap between receipts (ms) |
| --- | --- | --- |
| dealings | 18.1, 15.3, 12.9 | 163, 133, 109 |
| recovery key | 17.6, 18.7, 14.0 | 241, 732, 153 |

The gap of 732 ms was not examined. On separate processes, with 9,992 versions and the old manager dead, one replacement took 16.8 s. Each survivor used 23 s
of CPU time, or 2.3 ms for each version, and the newcomer 15 s. That cluster had started on release 0.4.0, and it was its third replacement without the key.
A task then read a secret of 0.4.0 from the three newcomers.

## Review

A model that had not written the protocol derived its argument again from the code, and from CIRCL 1.6.5. That is not a proof, or an audit by a cryptographer.
It found no way to obtain two shares of one line with one faulty manager in each set, and two bugs, which are fixed:
[LOSS-96](bugs/loss-96-void-any-secret.md) and [SEC-31](bugs/sec-31-padded-dealings.md).

| attack | why it fails |
| --- | --- |
| A member collects the subshares of many runs. | Each has a fresh uniform slope, and the member's ID is never 0. |
| The client mixes the dealings of several runs, or of two versions with one digest. | A member returns only a ciphertext to its own key. Its verdict depends on points that the client already has. |
| A dealer submits a stored share or another dealer's subshare, to have it decrypted. | The HPKE context differs in its purpose or its dealer. |
| The points s_i·G are public. | They add nothing for an administrator, who can already obtain them by sending G as the blinded value of a comparison. |
| A stolen administrator key chooses the recipients. | They come from the committed state. Survivors sign their own next keys, and a threshold of 2 covers `BeginReplacement`, which names the newcomer. |
| Dealings or key offers are replayed after a cancellation, or in a restored cluster. | The staged keys are retired, and the set hashes and the cluster ID differ. |
| A point or scalar is malformed. | CIRCL rejects invalid elements and unreduced scalars, and the group has prime order. A slope of 0 exposes only its dealer's share. |
| A member stores a false share. | It can replace only its own, so three good ones remain. |

Three limits were added to the protocol's page: a replacement that is only staged already exposes the secrets to two of its members, members cannot check
the key commitment, and administrators share the slots for dealings. The overwriting of slopes stays best effort, as is that of the old shares themselves.

The review also ran three replacements on separate processes, with 200 secrets, one of them removed. It sent SIGKILL to the CLI after the staging and after
the split, and after the staging to a survivor, the newcomer and all managers, and it cancelled one staged attempt. Tasks then read all 200 values from the
three newcomers.
