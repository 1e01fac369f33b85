# SEC-6: a key can exceed its quotas (open)

Found by an independent tester of access control (a model).

**Trigger.** A start-first update, large labels of secrets, or a deploy before any worker has joined.

**Effect.** A key exceeds its quota.

**Cause.** The usage counts the larger of the old and the new reservation, although both are held, and only the ciphertexts of secrets. The default
quota is a share of the workers' capacity, and is absent without workers.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `access/start-first-doubles-quota.sh`, `access/secret-labels-escape-quota.sh`, `access/quota-without-workers.sh`
in `internal/e2e/knownissues/testdata` to fail.
