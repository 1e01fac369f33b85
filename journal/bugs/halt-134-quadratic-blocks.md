# HALT-134: the execution of a block was quadratic in its commands

Found by an independent tester of the core (a model). Release 0.5.0 has it too.

**How it showed.** 32 keys each kept 256 commands of 15 operations in flight, without any fault. An idle key's command then took 9 to 11 s, honest leaders were deposed, and throughput fell.

**Cause.** There were two.

- A command with several operations executes on a fork of the state. The first write to a forked table copied the list of all earlier writes of the block.
- Only bytes and fields bounded a block, so it could hold 61,000 operations, and a new command waits for several blocks.

**Fix.** A fork now links to the earlier writes, which changes no hash. `BenchmarkFullBlockOfForkingCommands` fell from 4.4 s and 5.7 GB to 0.48 s and 0.22 GB.
From feature level 6, a leader also starts no further round of signers once a block has 4,096 operations, and followers count such a block as full. Each signer still gets its first turn. [HALT-147](halt-147-operations-starve-other-keys.md) has replaced that rule with a share for each signer.

These are single runs of the tester's script, with all processes on four cores of a busy machine.

| build | slowest command of the idle key | complaints | commands a second |
| --- | --- | --- | --- |
| before, by the tester | 9 to 11 s | 24 | 440 to 730 |
| linked writes | 4.1 s | 13 | 2,250 |
| and the target of operations | 0.9 s | 0 | 1,690 |

**Tests.** `TestWorkOfABlockIsLinearInItsCommands` and `TestBlockEndsAfterTheRoundThatReachesItsOperationTarget`.

**Cost.** Shorter blocks may lower the throughput of commands with many operations, as in the last row. The target is no rule of validity, so a faulty leader can still build the longer block.
