# TOOL-15: the raise narrows a prefix without an event (open)

Found by an independent tester of operations (a model).

**Trigger.** The raise from level 2 takes a volume or network out of a key's prefix.

**Effect.** No event says so, and the key's next deploy is denied.

**Cause.** `findPartialMatch` looks only at services and secrets.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `operations/raise-narrows-prefix-silently.py` in `internal/e2e/knownissues/testdata` to fail.
