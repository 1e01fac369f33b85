# What secret ciphertexts are bound to

## Problem

The [starting design](starting-design.md) seals each share to a manager, and the data key to the recovery key, but does not say under which context. One manager holds
every sealed share and every ciphertext. With an operator who may only write secrets under a name prefix, that gives two ways to read any secret:

1. Write the stolen payload and sealed shares under a name inside the prefix, and run a task that uses it. Honest managers open their shares.
2. If only the shares are bound: write the stolen payload with junk shares, and wait. The next manager replacement opens the recovery-sealed key,
   and makes valid shares for the copy.

Both were found by reasoning, before the code was written. `TestStoredBytesCannotBeReplayedInAnotherContext` holds them.

## Decision

| ciphertext | bound to |
| --- | --- |
| share | cluster ID, manager set hash, manager index, payload digest, secret name |
| recovery-sealed key | secret name |
| value | secret name |

The payload is not bound to the cluster ID, because a restore starts a new one and must keep the digests in task specs. It is not bound to the
version, because the client does not know that number when it seals.

The starting design asks for a commitment to each share. There is one commitment, to the data key, and the worker tries the at most six pairs against it.
Commitments to shares would change at every resharing, so they could not be part of the digest in the certified task spec, and the worker would
need a second certified path to them.

## Known limits

- No manager can check that a stored secret is well formed. An operator who may write secrets can store one that the recovery key does not open,
  or keep writing new versions, and so block a manager replacement. The error names the secret; the remedy is to remove it and that operator.
- A lying survivor can withhold its fresh keys, and so block the replacement of any manager but itself. The error names it.

## Backups

A checkpoint's state hash chains writes, so it cannot be recomputed from a snapshot, and "two managers vouch for the digest" leaves nothing that
verifies offline. The administrator's client therefore signs the backup's header. It downloads from both witnesses at once: a false or trickled copy
shows only at its end, when the honest witness may have dropped the height. That doubles the bytes of a rare operation, and needs no rate heuristics.
