# TOOL-40: `manager endorse` counted the signature of a revoked administrator

**Found by** an independent tester of the operator's tools (a model), as the part of [TOOL-22](tool-22-silent-refusal-of-succession.md) that its fix left.

**How it showed.** The administrator who restored a backup had been removed after it. `manager endorse` called the succession complete after two managers, and the
workers refused it.

**Cause.** The command reads only the key directory, which did not say who was revoked. The data directory may be lost, or locked by a running manager.

**Fix.** A manager stores the list that it sends to workers in the file `revoked-administrators` of its key directory. While it is not ready it only adds to that list.
`endorse` deletes the signature of such an administrator from the succession, so the next manager does not count it either, and it names the remedies.

**Test.** `TestEndorsementDoesNotCountARemovedAdministrator` in `internal/e2e/install`.

**Cost and limits.** One more file. If no endorsing manager has committed the revocation, it still counts the signature, and the workers log their refusal.
