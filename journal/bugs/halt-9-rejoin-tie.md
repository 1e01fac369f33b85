# HALT-9: one equivocation during one rejoin stopped the cluster for good (inherent)

**Found by** [the first audit](../rejoin-tie.md), and again by two independent testers (models), after the first fix had been removed.

**How it showed.** A follower lost its journal, and the leader gave the other two different blocks. Nothing committed afterwards, even when all four managers
ran the unchanged program and had restarted.

**Cause.** Three closing votes that name a fork and include the leader's decide nothing, so the view needs the third follower. That one signs nothing before a commit.

**Why the tie cannot be broken.** The rejoining manager may have voted for either block, and the leader may have completed that certificate and shown it to a
client. Both cases look the same to the others, so choosing either block could contradict a receipt.

**Fix.** The tie is prevented. While a follower is unavailable, the other two relay each header to each other, and vote only for one that the other has shown.
That only delays votes, which the model already allows at any step. A manager to which all peers seem unavailable does not compare.

My first version timed that wait as a missing block. That timeout has a cap, so during an outage of an hour the views kept ending, and the skip certificates
exceeded the simulator's bound on memory. The wait is now timed like one for a commit. New seeds then found that relaying the header of an empty block
with a false payload hash got the honest relay accused, so such a header is relayed only once its block is held.

**Second fix.** At any time during a rejoin, the leader could also tie a view with a closing vote that conflicted with the chain of both followers. That fork
proves it faulty, so each commit has two honest followers among its signers, and one of these two. From feature level 4, the higher block of the two is
therefore the base. The model has the rule, and `TestConflictingClosingVoteOfTheLeaderCausesNoTieDuringARejoin` shows the case. A manager whose state
has not reached the raise yet refuses such a justification, and suspects its sender.

**What remains.** The tie can form before the loss of the follower is noticed, which takes up to 1 s. Comparing headers at all times
would add a message delay to every commit, and was not tried. `status` names the cause, and [a salvage](loss-17-salvage.md) has the commands of the followers' branches.

**Tests.** `TestEquivocationCausesNoTieWhileAFollowerIsDownOrRejoining` and `TestStatusNamesATieThatFormedBeforeTheLossOfAJournal` in the simulator.
`TestManagerThatLostAVoteDoesNotVoteInThatViewAgain` now starts its partition after the votes, because the followers would otherwise not cast them.

**Cost.** From feature level 5, [marks](../absent-manager.md) remove the following cost. While one manager is unavailable, or claims to be, each commit takes one more message delay between two followers. These are effect latencies in
virtual time on the reference network, with one seed at 150 commands/s, while one manager does not vote:

| unavailable manager | p50 and p99 before, in ms | after |
| --- | --- | --- |
| 0 | 62, 85 | 81, 95 |
| 1 | 70, 94 | 93, 105 |
| 2 | 68, 94 | 93, 115 |
| 3 | 53, 75 | 69, 95 |

The stored strategies of the faulty manager never claim to be unavailable, so their figures do not include this.

**New seeds,** with the first fix: 20,000 random schedules, 20,000 more with `smalllimits`, 3,000 composed ones and
2,000 paced ones, from seed 91,000,000 on, without a failure.

**Test of the limit.** `TestForkThatPrecedesTheLossOfAJournalCommitsNeitherBlock` shows the remaining case.

**Independent check.** A second reader (a model) agrees that no rule can break the tie. Comparing headers at all times would prevent this tie, but not the halt, which needs two faults where four managers tolerate one.
While an honest manager lacks its journal, the faulty one needs no fork: it deletes its own journal, and then two managers must rejoin, which needs three voters.
[Security](../../docs/security.md#limits) states the limit.
