# NET-12: a copied tunnel key gives a ready worker without a tunnel (open)

Found by an independent tester of the defenses against faulty nodes (a model).

**Trigger.** A copied worker directory joins under a new name.

**Effect.** The worker is `ready` without a tunnel.

**Cause.** The state drops a duplicate tunnel key silently, and placement ignores a missing tunnel. The error for a copied directory advises deleting
only `identity.json`.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `guards/copied-tunnel-key-isolates-worker.sh` in `internal/e2e/knownissues/testdata` to fail.
