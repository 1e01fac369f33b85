# HALT-99: a leader with full blocks can delay one session of a key for its term (inherent)

**Found by** a reviewer (a model), by reading the code. No run has shown it.

**Trigger.** A faulty leader fills every block, which takes [16 colluding keys](../policy-review.md), and includes in each a command from another session of the victim's key.

**Effect.** The followers do not complain about the session that it omits. The next leader proposes its commands, after at most one term of 9 s.

**Why it is inherent.** An honest leader takes a key's commands in the order in which they have reached it, and a full block may have room for only one of them. A client can send other sessions' commands to the leader
first, and a follower cannot see that order. If it complained, any key could depose an honest leader under load. Turns among sessions would not bound the delay either, because a key can open further sessions.

**Test.** The case "a small command of a signer in each block" of `TestLimitsOfBlocksExcuseALeaderOnlyAsFarAsTheyBindAnHonestOne` shows the excuse.
