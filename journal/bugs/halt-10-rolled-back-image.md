# HALT-10: a manager with a rolled-back disk signed conflicting votes (inherent)

**Found by** a review of the protocol, and reproduced with ordinary faults by an independent tester of consensus and recovery (a model).

**How it showed.** A follower returned from a disk image that was a few seconds old. Only the leader had seen its later votes, and was paused. The other two
restarted one after the other, and the follower then signed a second closing vote for a view.

**Cause.** The start-up check ended after any two replies, although those peers never ran at the same time, so nothing could commit. The third peer was never asked again.

**Fix.** Without the third reply, the check needs two peers that have replied and are connected together. A manager also keeps asking the third peer, and rejoins
if the late reply shows a signature that its journal lacks.

**What remains.** If two peers run together, neither remembers the lost signatures, and the third is unreachable, the manager signs. It cannot tell this from
an ordinary restart while one manager is down, in which commits must resume. It then counts as the one faulty manager, which safety allows for.

**Tried.** Waiting for all three replies removes the conflicting votes. But a restart beside one silent manager then stops all commits, which
`TestLostDataDirectoriesHealWhileOneHonestManagerHasTheData` showed. No rule avoids both: the manager's disk and the two replies are the same whether it crashed when
the image was taken, and must vote, or ran on, and must not. Only a counter outside the disk image could tell.

**Tests.** `TestStartupCheckNeedsTwoPeersAtOnce` and `TestPeerThatMissedTheStartupCheckStillExposesAStaleJournal` in the simulator.

**Cost.** None: a manager that reaches fewer than two peers could not commit before either.

**Test of the limit.** `TestRolledBackManagerCountsAsFaultyWhileItsOnlyWitnessIsUnreachable` shows the conflicting votes.

**Independent check.** A second reader (a model) agrees, and adds that the peers cannot be that counter. A manager could have two of them acknowledge each vote before it is released, at the cost of a round trip.
Any two replies then include one of those two, but it may be the faulty manager, which denies the vote. So that helps only without a faulty manager, where conflicting votes break no promise.
[Security](../../docs/security.md#limits) states the limit.
