# TEST-41: a claim of a lag that was withdrawn before each ping was not relayed

**Found by** an independent reviewer (a model), by reading the fix of [HALT-55](halt-55-lag-claimed-to-followers.md). No release has it.

**How it showed.** In a test of the policy, a follower paused for a claim, and its next ping relayed 0. The effect on latency was not measured. It should be that of HALT-55.

**Cause.** A ping relayed the claim of that instant. Pings are periodic, so a faulty follower could withdraw its claim just before each, and repeat it just after.

**Fix.** A ping relays the highest claim since the previous ping to the same recipient. One value for all recipients would not do, because a reconnection causes a ping to one peer.

**Test.** `TestClaimOfALagThatIsWithdrawnBetweenTwoPingsIsRelayed`.

**Cost.** The leader may pause for one more ping interval after a real lag has ended.
