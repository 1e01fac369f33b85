# Snapshots that are intact and do not load

## Problem

Testers found three ways to a state that the managers could write and not read back (HALT-110 to 112). Two came from checks in the reader that repeated a
rule of the state machine. One came from derived state that differed after a load. In each case a manager exited at its next start, and `backup verify` passed.

## Decision

1. The reader checks references and structure, on which indexing relies, and no quota or rule for input. Those differ between the levels, and a bug in a rule
   must not cost the state.
2. A snapshot that does not decode, or not to the certified hashes, no longer ends the process. The manager uses the older one and the log, or else a peer's.
3. The file stays in place. All four managers write the same bytes, so setting it aside would hide the newest state from the release that can read it.
4. While a manager has such a file, it reads each new snapshot before it stores it. Otherwise two more unreadable ones would displace the readable one and its log.
5. `backup create` and `backup verify` load the state.

## Options that were not built

- **Read back every snapshot.** That would raise the alert before any restart. It needs a second copy of the state in memory, and a load at each snapshot, on all
  four managers at the same height. A large fleet has no room for that. A regular `backup create` finds an error of the reader on another machine instead, though not a
  difference in derived state.
- **Fall back to the genesis.** The log has usually been compacted, so the start would set it aside for its gap, on all four managers.

## What remains

If both kept snapshots of all managers are unreadable, they wait with the reason in their status and their logs, and keep all files.
