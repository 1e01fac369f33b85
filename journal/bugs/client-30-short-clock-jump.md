# CLIENT-30: a short clock jump blocked a gateway's commands

Found by an independent tester of clients' request histories (a model). Two managers' clocks were 8 h ahead for 0.12 s. Every later command of the gateway
timed out.

**Cause.** The client dated a session by those clocks. Cluster time had not followed them, so the cluster held the commands of that session.

**Fix.** If the managers' clocks gain more than 5 minutes on the client's, commands wait until that has lasted 3 s, by which time cluster time has
followed, or until it has ended. Abandoning the session afterwards was rejected: its commands could still apply hours later, after those of the next
session.

**Test.** `TestOnlyALastingJumpOfTheManagersClocksDatesACommand`.

**Cost.** The first command of a client whose clock is more than 5 minutes behind the managers' takes 3 s longer.
