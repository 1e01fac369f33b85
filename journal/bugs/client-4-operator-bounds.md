# CLIENT-4: concurrent `operator update` commands dropped a restriction

Found by an independent tester of the clients (a model). One added a constraint and one set a quota. Both exited with 0, and the constraint was gone.

**Cause.** The command read all bounds and wrote them back. `secret update` did the same with labels.

**Fix.** The operator is a [precondition](loss-16-preconditions.md) of the update or of its proposal, and the command reads again after a change.
`secret update` sends labels only with `--label`, and then with a precondition.

**Test.** `TestUpdatesKeepWhatHasChangedSinceTheirRead`.

**Cost.** It needs feature level 4.
