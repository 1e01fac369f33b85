# CLIENT-17: eight small faults of the interfaces

Found by an independent tester of the clients (a model). `--label-add` replaced tasks, an update during an earlier rollback exited with 6, the gateway
stored U+FFFD for Latin-1 and ignored both the body of a `DELETE` and `expected_revision=0`, a usage error lacked its JSON document, SIGTERM did not
end a wait for input, and a truncated response ended the example autoscaler.

**Cause.** The update normalized only one of the two task specs that it compared, and moved the registry secret to the end. The wait took any finished
rollback for its own. The others were missing checks.

**Fix.** Both specs are normalized, and an equal one is kept as it was. A rollback fails a deploy only if it has replaced the deploy's
[revision](client-9-superseded-update.md), which needs feature level 4. The gateway refuses all three requests, and unpaired surrogates. The format is
parsed again after a usage error, a signal ends the read, and the autoscaler retries.

**Test.** `TestSwarmRulesKeepATaskSpecThatNoFlagHasChanged`, `TestDeployThatChangesNoTaskIsNotFailedByAnEarlierRollback`,
`TestGatewayDropsAndChangesNoInput`, `TestUsageErrorIsJSONIfAnInvalidFlagPrecedesTheFormat`, `TestSignalEndsTheWaitForStandardInput`. The autoscaler's
case has only the tester's script.
