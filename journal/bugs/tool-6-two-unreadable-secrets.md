# TOOL-6: the procedure for a new recovery key took a service down

Found by an independent tester of the operator's tools (a model). The update of the first of two secrets replaced a running task by one that could not
read the second. Its rollback restored the unreadable version of the first.

**Cause.** `secret update` took one secret, and rolled its services whatever their other secrets were.

**Fix.** It takes several secrets, and writes them in one command. It is rejected, with the complete command line, if a running service would keep an
unreadable one. Deferring the rollout in the state machine was the alternative. It would lose the update if the other secret became readable by
resharing, and would not work in a cluster restored at an earlier level. `Client.PutSecret` makes the same check, and refuses the write.
`Client.CheckSecretWrite` offers it to callers that build their own commands.

**Test.** `TestSecretUpdateMustCoverEveryUnreadableSecretOfARunningService`, `TestSecretUpdateWritesSeveralSecretsInOneCommand`.

**Cost.** Up to four more reads before each update.

**Stacks.** A tester of this fix (a model) found the same outage after `stack deploy`, for a service with one secret from a file and one external secret. It now
makes that check on the specs of its own command, with `Client.CheckSecretOperations`.

**Registry credentials.** The same tester suspected `service update --with-registry-auth`, which now makes the check too
(`TestRegistryCredentialsDoNotRollAServiceWithAnUnreadableSecret`). That command also printed its notices again after each conflict
(`TestRetriedCommandPrintsEachNoticeOnce`).
