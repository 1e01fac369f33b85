# TASK-1: an update deployed a secret version that was rolled back

Found by an independent tester of the clients (a model). After `service rollback` had undone a bad `secret update`, `service update --label-add`
stopped the healthy task and deployed the bad version again.

**Cause.** Every deploy resolved every secret to its newest version, although `service update` and the gateway send the version that they have read.

**Fix.** From feature level 4, a deploy that states a version other than 0 or the newest keeps the version of the service's current spec. It cannot
select any other, so a stale spec brings back no old secret. Version 0, which stack files and `--secret-add` send, still means the newest. Clients
need no change.

**Test.** `TestDeployKeepsASecretVersionThatWasRolledBack`.

**Cost.** None.
