# SEC-11: rejections named other teams' services

Found by an independent tester of access control (a model). A key with a prefix published a port of another team's service, and the rejection named that
service. So did the removal and the write of a secret that such a service uses.

**Cause.** The error for a conflict names the owner, and the code that builds it knows no signer.

**Fix.** From feature level 4, each operation's error passes through one function that removes the names of services outside the signer's prefix.

**Test.** `TestRejectionNamesNoServiceOutsideThePrefix`.
