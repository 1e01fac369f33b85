# TEST-5: short stalls depose honest leaders

**Found by** an independent reviewer (a model), in the history.

**How it showed.** When each view had one block, a test let managers that all stall lose 8% of their views. Commit 4399170 introduced terms and dropped
that bound, and dca077e allows 39 terms where 13 are planned. With a stall of up to 150 ms at each manager every 2 s, 42% of the views with a proposal
end before their leader's last block.

**Cause.** A follower complains when a block is 45 ms overdue. It cannot tell a stall from a leader that has crashed or censors.

**Tried.** A `stallTimeout` of 100 and 160 ms, with three times that as `overdueLimit`, gives 37% and 25%. Both fail
`TestLeaderThatOmitsACommandIsReplaced`, and the second also `TestSlowLeaderLeadsLittleAmongLeadersThatStall`. Neither was kept.

**Fix.** [A leader may be as late as the others have been](../leader-tolerance.md).

**Test.** `TestHonestLeadersThatAllStallKeepTheirViews` has the original stalls, seed and bound of 8%, and loses no view. It omits the views without a proposal, because a leader chooses its successor by
skipping views. Its cluster used to report a constant round trip for every probe. A stall now holds the probes too, as it does in a real manager.

**What remains.** A new process knows of no stalls. Of seven other seeds, two lost no view, four lost one in the first 4 s, and one lost 18%.
