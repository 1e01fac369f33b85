# Two administrators for changes of access

## Problem

One administrator's key added a second, which removed the first. The only way back was a restore.

## Options

| option | why not |
| --- | --- |
| Two signatures on one command | A command has a session, a sequence number and a deadline of a minute. It would travel between people as a file, and the pool and the block check would need a second signer. |
| A delay during which any administrator can veto | The thief vetoes its own removal, and a manager replacement after a takeover has to wait. |
| **A proposal in the state, approved by its ID** | Chosen. It uses ordinary commands, verified reads and the event history. The ID is the hash of the proposing command. |

A proposal holds `AccessChange`, a subset of `Operation` with the same encoding. Nesting `Operation` itself would make the schema
recursive, and let a proposal hold a proposal.

## The thief must have no veto

Each of these looked natural, and would let one stolen key block the others:

| first design | what the thief does | now |
| --- | --- | --- |
| Any administrator can reject a proposal. | Rejects its removal. | Only the proposer withdraws. |
| Any change of access makes all proposals stale. | Suspends a viewer, which needs no approval. | Only an approved change discards, and only proposals about the same subject or by that operator. |
| One limit on open proposals. | Fills it. | 32 for each administrator. |
| Cancelling a replacement is harmless. | Cancels every replacement. | It needs approval. Staging and completing do not: the survivors sign the offers, and the newcomer was approved. |
| Workers and join tokens are independent of proposals. | Enrols a worker with the proposed key and removes it, which revokes that key for good. | An open proposal reserves its keys and names. |

A proposal to resume a key is rejected unless the key is suspended, so none can be prepared in advance to undo a later suspension.

## Lockout

As many administrators as the threshold must have no expiry and no suspension. The threshold may equal their number, with a warning, because
many teams have only two. The default stays 1: a new cluster has one key, and no rule can tell its owner's second key from a thief's.

## Timings

Medians of nine runs of the command line against `quorate dev`, on a shared, loaded machine, in ms. Most of it is the process's start and its connections.

| | 3 operators | 4,003 operators, 10,201 services |
| --- | --- | --- |
| `operator suspend` | 67 | 72 |
| a command that becomes a proposal | 66 | 63 |
| `proposal approve`, which also reads the operators | 63 | 92 |

## What remains

The cluster cannot know that two keys belong to one person. One administrator still controls all workloads and workers, and so can read
secrets and use existing grants. Its join tokens outlive its removal. A founding administrator's signature counts in a
[succession](succession.md) whatever the threshold, together with two managers'.
