# CLIENT-26: simultaneous commands exhaust their attempts (open)

Found by an independent tester of the clients and rollouts (a model).

**Trigger.** Many simultaneous deploys of one stack, or label updates of one secret.

**Effect.** Some exit with 3 after 10 attempts.

**Cause.** Each attempt has [preconditions](loss-16-preconditions.md) that a concurrent command breaks. Of 16 simultaneous deploys 2 failed, and of 16
label updates 4.

**Not fixed yet.** No fix was attempted.

**Test.** No script shows it: seen once, and no script was kept.
