# Recognizing an unchanged secret

A stack deploy recognized an unchanged value by an HMAC under the operator's private key. Any other key had to write every secret again, which
replaced every task that used one. The first deploy from CI restarted the databases.

| Option | Why not |
| --- | --- |
| A salted, slow hash in a label | One faulty manager, or any viewer, could try passwords offline. |
| An HMAC key that the stack's operators share | It is a new credential to distribute and to revoke. |
| Managers give their shares to a deployer | A stolen deployer key would read secrets without deploying anything, and so without an event. |
| A secret write that does not replace tasks if the worker finds the value equal | The worker is not trusted to decide a rollout. |

The choice is a threshold oblivious pseudorandom function. The data key of a version is already a ristretto255 scalar with Shamir shares, so it
needs no new key, no change of the state machine, and survives resharing. The label holds a hash of `key * H(value)`. A deployer sends
`blind * H(guess)`, each manager multiplies that by its share, and any two honest responses interpolate to the label's point.

The label is a hash of the point, and not the point, so a faulty manager cannot compute a response that matches. "Equal" therefore needs one matching
pair, and "different" needs three responses. Without three, the deploy is refused rather than restart tasks on a guess.

A deployer can test guesses online, for the secrets that it could read through a task anyway. The operator's own HMAC stays: it saves the round
trip, and it is all that secrets from before level 3 have. Another key rewrites those once.
