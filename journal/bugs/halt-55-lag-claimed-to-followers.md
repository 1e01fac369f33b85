# HALT-55: a lag that was claimed only to the followers built a queue

Found by a reviewer (a model), in virtual time. It was never released.

**How it showed.** While a backlog saturated blocks of 6 ms, a faulty follower raised the effect p99 from 97 to 159 ms.

**Cause.** Since [HALT-23](halt-23-leader-policy-gaps.md), each manager pauses while a follower claims a lag. A leader that had not got that claim kept its pace, so its blocks queued at the followers.

**Fix.** Each ping relays the highest claim that its sender has got, and the leader counts those too.

**Test.** `TestFalseClaimOfALagBuildsNoQueue`.

A claim that is withdrawn before each ping was not relayed: [TEST-41](test-41-claim-withdrawn-between-pings.md).
