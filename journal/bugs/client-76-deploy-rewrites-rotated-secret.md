# CLIENT-76: a deploy wrote a secret again after `secret update`

Found by an independent tester of the operator's tools (a model). After `secret update` had stored the value of a stack's secret file, the next deploy
wrote a new version and replaced the service's tasks.

**Cause.** Only a deploy computed fingerprints. Any other write kept the fingerprint of the previous value.

**Fix.** The client computes the shared fingerprint for every write whose labels have one, and `secret update` passes the current labels of such a secret.

**Limits.** A Go program must pass the current labels too. A secret that was last deployed below feature level 3 has no shared fingerprint.
A service's registry secret is exempt, because the state machine takes a write with only Quorate's labels for one of `--with-registry-auth`,
and a rollback would then return to the credentials that the update has replaced.

**Test.** `TestUnchangedSecretIsRecognizedByAnotherKeyDespiteAFaultyManager`.

**Cost.** `secret update` makes one more read for each secret.
