# TOOL-20: a salvage fails if one survivor runs 0.3.0

Found by an independent tester of consensus (a model).

**Trigger.** A salvage while one of two survivors runs 0.3.0.

**Effect.** It fails if the other survivor has voted for an uncommitted block.

**Cause.** The old manager ignores `SalvagedBlocks`, and responds without a digest.

**Fix.** Most such blocks hold only reports. A manager now says whether its voted blocks have commands, and if none has, the salvage falls back to the
certified state, for which 0.3.0 vouches. The claim needs no proof, because a manager that denies its commands could as well hide its votes.

**Cost.** If such a block has commands, the salvage is still refused, and names the manager to upgrade. Release 0.3.0 cannot vouch for an uncommitted block,
and leaving the block out could lose an acknowledged command.

**Tests.** `TestSalvageSelectsEveryBlockThatMayHaveCommitted`, and one of that message.
`TestSalvageFailsUntilASecondManagerCanFetchTheVotedBlock` shows that a block with commands is never left out.

**Later.** A rolling upgrade now starts from 0.4.0, so the message that names the manager to upgrade is deleted, with its test.
