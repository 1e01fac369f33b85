# CLIENT-25: `environment: !override` keeps the variables of an earlier `env_file` (open)

Found by an independent tester of the clients and rollouts (a model).

**Trigger.** `environment: !override` after an earlier file's `env_file`.

**Effect.** The variables of that file stay.

**Cause.** Not traced. It came with the fix of [CLIENT-10](client-10-reset-tags.md).

**Not fixed yet.** No fix was attempted.

**Test.** No script shows it: seen once, and no script was kept.
