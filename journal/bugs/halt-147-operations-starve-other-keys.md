# HALT-147: beside commands with many operations, every other key got one command in a block

Found by an independent tester of the fix of [HALT-134](halt-134-quadratic-blocks.md) (a model). That fix caused it, so no release has it.

**How it showed.** Six keys each kept two commands of 4,096 operations in flight, without any fault. Another key, which sent 400 single commands a second, got 41 to 158 a second, and thousands were refused.

**Cause.** A round gave each signer one command, but the block ended after the round that reached 4,096 operations. One large command thus ended it after the first round.
Followers counted that block as full, so a faulty leader with one colluding key had the same excuse.

**Fix.** The target now stops each signer separately, at its max-min fair share: when the block has 4,096 operations even if no other signer counts for more than this one.
Followers compute the same share from the block, and restart the leader's time only for the signers that have reached it. The operations of a block no longer make it full.
A fixed share of 256 operations was not tried, because 256 keys would then build the long blocks of HALT-134 again.

These are single runs of both scripts on a heavily loaded machine.

| build | single commands a second | refused | slowest command in the script of HALT-134 |
| --- | --- | --- | --- |
| before | 281 | 803 | 1.0 s |
| after | 389 | 0 | 1.1 s |
| after, with ten keys | 375 | 0 | |

**Tests.** `TestCommandWithManyOperationsLeavesAnotherSignerItsShare` and `TestOperationsOfABlockRestartTheLeadersTimeOnlyForASignerAtItsShare` fail without the fix.
`TestOperationShareIsTheLowestLimitPerSignerThatReachesTheTarget` compares the share with its definition.
`TestBlockEndsAfterTheRoundThatReachesItsOperationTarget` required the block to be full, which was part of the bug. It now requires the execution to be saturated.

**Cost.** A block is longer where the commands of its signers differ in size, because those with smaller commands continue up to their share. No hash or format changes.
