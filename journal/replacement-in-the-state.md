# Manager replacement in the state machine

## Problem

The [starting design](starting-design.md) replaces a manager with one command that names four fresh keys, and requires new shares of every
secret. Shares are sealed to the new keys, so the keys must be fixed first. They do not fit either: 10,000 secrets with four
80-byte shares each are over 3 MB, and a command is at most 2 MiB.

## Decision

Three commands, with the progress in the state, so that any administrator can resume after a crash:

1. `BeginReplacement` names the newcomer, which may then copy the state.
2. `StageManagerSet` fixes the next set from three offers, each signed with a survivor's current key. The state verifies
   them itself, so the check does not depend on the client. `ReshareSecret` then adds shares for that set, in any number of
   commands.
3. `CompleteReplacement` ends the epoch, if every stored version of every secret has shares for the staged set.

The first two accept a repetition with equal arguments. Secret writes stay allowed meanwhile. Freezing them would make a
forgotten replacement an outage; the price is that step 3 may be rejected and need another round of resharing.

## Holes found in the starting design

- **Writes after the handover command, in the same block.** "A secret write names its epoch" does not catch them: the epoch
  is still the old one, the check for shares has passed, and the secret would be unreadable in the new epoch. After
  `CompleteReplacement` no command of the block executes, and no operation may follow it in its own command. The commands
  that are left consume no sequence number and run in the next epoch, where the write gets `WRONG_EPOCH`.
- **A lying survivor chooses its own offer.** A sealing key of small order would make every later secret write fail at the
  client. A signing key equal to an operator's, a peer's or a retired one would give one key two roles or keep a stolen key
  alive. Another address would send its peers' connections to a third party. All are rejected; the state keeps the retired
  keys, eight per epoch. A liar can still withhold its offer. It must then be replaced first.
- **"The survivors are up" can be replayed.** A held-back report of a dead survivor would make an unsafe replacement look
  safe. The check uses the height-based recency of [witness-reports.md](witness-reports.md), at steps 1 and 3.
- **A deployer can delay a replacement.** The state cannot check that a secret's key is really sealed to the recovery key.
  A secret with garbage there cannot be reshared, and blocks step 3 until an administrator removes it. This is open.

## The last block of the epoch

The new epoch starts from the same state hash, so everything that must be dropped is dropped inside the handover block:
the old shares, the reports and the unconfirmed claims. `EnterEpoch` then only swaps two fields that the hash already
covers.

## Feature levels

`SetFeatureLevel` may not compare the level with the release's own constant: during an upgrade the constant differs between
replicas, and they would compute different results. It compares with the levels in the four managers' reports. Three would
not do, since the liar could be one of them, and two honest managers would then have to stop.

## Restore

A restore keeps the workload, the secrets and the operators below `admin`. It drops the administrators, since a restore may
follow a takeover, and refuses the old managers' keys. At first it refused another recovery key while secrets existed, because none
of them could be reshared. That left no way out of a [stolen or lost key](protocol-and-security-review.md#third-review).
