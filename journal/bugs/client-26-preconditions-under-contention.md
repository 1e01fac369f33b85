# CLIENT-26: simultaneous commands exhausted their attempts

Found by an independent tester of the clients and rollouts (a model). Of 16 simultaneous deploys of one stack 2 exited with 3, and of 16 label updates of
one secret 4.

**Cause.** Each attempt has [preconditions](loss-16-preconditions.md) that a concurrent command breaks. The competitors retried at once, so one won each
round, and each stopped after 10 rounds.

**Fix.** The attempts have a random, exponentially growing delay, and end after 5 minutes instead of after a count.

**Test.** `TestEverySimultaneousCommandApplies`, with 100 competitors in virtual time.

**Two remainders**, found by a developer (a model). `service update` had its own loop of 10 attempts, and now uses the shared one:
`TestEverySimultaneousServiceUpdateApplies`. A precondition that failed without any concurrent change would have been sent for 5 minutes, although no
command is known to build one. Five consecutive attempts with the same preconditions now end the command:
`TestPreconditionThatFailsWithoutAChangeEndsTheAttempts`.
