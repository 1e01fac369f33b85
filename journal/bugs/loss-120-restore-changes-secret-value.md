# LOSS-120: a restore gave a service another secret value than it had

**Found by** an independent tester of clients (a model).

**How it showed.** A service had rolled back from a failed version of a secret, and was removed and restored. It came back with the failed version, and the
working one no longer existed. Another read the unrelated secret that had taken the name. No restore printed a notice.

**Cause.** A restore resolved each secret to its newest version. Nothing kept the version that a tombstone names, and the tombstone of a secret held only the
newest.

**Fix.** From feature level 6, a secret and its tombstone keep the versions that the tombstones of services name, and a restore selects them by their digest. If
one is gone, it is rejected and names the secret. [Exact restores](../exact-restores.md) has the design.

**Tests.** `TestRestoreReturnsTheSecretVersionThatTheServiceHad`, `TestRestoreNamesASecretWhoseValueIsGone`, `TestRemovedServicesDoNotBlockTheRotationOfASecret`
and `TestReplacementCoversEveryVersionInATombstone` in `internal/state`.

**Cost.** A superseded version can stay for 24 hours, and counts against the quota of secret bytes. A restore must state the spec of its tombstone.
