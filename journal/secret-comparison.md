# Recognizing an unchanged secret

A stack deploy recognized an unchanged value by an HMAC under the operator's private key. Any other key had to write every secret again, which
replaced every task that used one. The first deploy from CI restarted the databases.

| Option | Why not |
| --- | --- |
| A salted, slow hash in a label | One faulty manager, or any viewer, could try passwords offline. |
| An HMAC key that the stack's operators share | It is a new credential to distribute and to revoke. |
| Managers give their shares to a deployer | A stolen deployer key would read secrets without deploying anything, and so without an event. |
| A secret write that does not replace tasks if the worker finds the value equal | The worker is not trusted to decide a rollout. |

The choice is a threshold oblivious pseudorandom function: RFC 9497 from CIRCL, with the shares as server keys and interpolation in the exponent, as in
password-protected secret sharing. The data key of a version is already a ristretto255 scalar with Shamir shares, so it needs no new key, no change of
the state machine, and survives resharing. "Equal" needs one matching pair of responses, and "different" needs three. Without three, the deploy is
refused rather than restart tasks on a guess.

## What the first version got wrong

Its label was a hash of `key * H(value)`, built by hand from the group operations. Nothing tied that to the ciphertext. A stolen deployer key could store
its own script with the label of the original one, and every later deploy by an administrator, also after the key's removal, printed `unchanged`.

| Repair | Verdict |
| --- | --- |
| Hash the payload's digest into the label | The writer computes both. |
| Sign the label, and accept only current operators | The rotation of a CI key would restart the databases. |
| The label encrypts the data key and the nonce under the function's output | Chosen. The reader rebuilds the payload and compares its certified digest, so it trusts neither the writer nor a manager. A right guess reveals only the key of the value guessed. |

## Who learns what

| Holder | Learns |
| --- | --- |
| A viewer, or one manager | Nothing. A request is a random point, and one share is independent of the key that a guess needs. |
| A deployer, alone or with one manager | One guess for each response of an honest manager, for secrets that it could print through a task. That task would leave an event, so managers log each response and allow 20 a second. Only the general limit on a client's time applied before. |

The responses are a static Diffie-Hellman oracle, whose cost in security is half of the logarithm of their number: 15 of 126 bits after a year at that rate.
The operator's own HMAC stays: it saves the round trip, and it is all that secrets from before level 3 have. Another key rewrites those once.

## A second reading

The reading covered the composition, CIRCL's checks of elements and scalars, and the callers. It found no way to learn a value or to make a false match. It found three
wrong outcomes:

| Fault | Fix |
| --- | --- |
| A writer could seal shares that open to zero, or to no scalar. Every manager then returned an error, so every deploy of the stack was refused. | Such a share gives an empty response, and the secret is written again. |
| During a replacement, a manager could respond with its share of the next epoch. With a faulty manager, an equal value then looked different. This has no test. | A manager responds only in the client's epoch. |
| After a restore with a new recovery key, the operator's own HMAC still matched, so the deploy left a secret that no task could read. | A version without shares counts as changed. |

The limit is each manager's, so a deployer with a faulty manager gets 60 guesses a second, and a manager's restart renews its burst.
`TestGuessesOfOneKeyAreLimitedAcrossItsConnections` fails at twice the rate.
