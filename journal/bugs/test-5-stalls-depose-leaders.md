# TEST-5: short stalls depose honest leaders (open)

**Found by** an independent reviewer (a model), in the history.

**How it showed.** When each view had one block, a test let managers that all stall lose 8% of their views. Commit 4399170 introduced terms and dropped
that bound, and dca077e allows 39 terms where 13 are planned. With a stall of up to 150 ms at each manager every 2 s, 42% of the views with a proposal
end before their leader's last block.

**Cause.** A follower complains when a block is 45 ms overdue. It cannot tell a stall from a leader that has crashed or censors.

**Tried.** A `stallTimeout` of 100 and 160 ms, with three times that as `overdueLimit`, gives 37% and 25%. Both fail
`TestLeaderThatOmitsACommandIsReplaced`, and the second also `TestSlowLeaderLeadsLittleAmongLeadersThatStall`. Neither was kept.

**Test.** `TestHonestLeadersThatAllStallKeepTheirViews` has the original stalls, seed and bound, and is expected to fail. It omits the views without a
proposal, because a leader chooses its successor by skipping views. Its control, with negligible stalls, loses no view.
