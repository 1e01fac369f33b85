# Logs through an untrusted relay

## Problem

Workers accept no connections and know no operators, so logs pass through a manager, which may be the liar. Task output
often holds secrets.

## Options

None of these was measured; the choice is about trust.

| option | why not |
| --- | --- |
| The operator signs the request | The worker would need the certified operator list and roles: a second tree, and a second freshness problem. |
| Two managers vouch for each request | It needs a new signed message and two round trips per poll, and leaves no audit entry. |
| TLS from the operator to the worker, tunnelled | It is stateful, so every change of relay starts over, and authorization is still open. |
| A receipt as a capability | Chosen. |

The grant is an ordinary command, so the state machine applies roles and prefixes, and the worker needs only the
receipt verifier. The receipt is public. Whoever replays it gets ciphertext for the reader key. Each request stands alone,
so changing the relay or restarting the agent costs one poll.

## Details that matter

- Sealing does not authenticate the sender, and the manager knows the reader key, so the worker signs. The signature covers
  the request's hash, and with it the nonce and the cursors: the relay can neither replay an old reply nor skip output by
  rewriting an offset.
- The worker accepts only receipts of its current manager set, and only under a lease. A retired set could otherwise
  certify a grant for itself.
- Expiry uses the median of at least three managers' clocks, because the grant is dated in cluster time and the worker's own
  wall clock may be wrong.
- A grant outlives the removal of its operator by up to 10 minutes.
