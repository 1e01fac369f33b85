# CLIENT-24: four kinds of valid stack files are refused (open)

Found by an independent tester of the clients and rollouts (a model).

**Trigger.** Some stacks with repeated or overriding includes, or a value that looks like a mount with options.

**Effect.** Valid stack files are refused.

**Cause.** Includes of different `-c` files count as side by side. A repeated include is omitted, or compared with a layer that has lost values. The
check of mount options ignores the source of a bind. Release 0.3.0 does not have this bug.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `clients/valid-stack-files-are-refused.sh` in `internal/e2e/knownissues/testdata` to fail.
