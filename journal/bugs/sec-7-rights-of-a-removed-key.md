# SEC-7: rights outlasted a removed key (open below level 5)

Found by a developer (a model), and reproduced by an independent tester (a model). A removed operator's join tokens, its log grants and, for an
administrator of the genesis, its signature in a succession stayed valid.

**Cause.** Neither a token nor a grant named its operator, and a worker knew only the genesis.

**Fix.** From feature level 4, a token names its creator. It enrols no worker while that operator is inactive, and the removal revokes it. A grant names
its operator's key, and a manager relays it only for that key. Heartbeat replies list the revoked administrators of the genesis. A worker ignores the
signature of one that two managers list, stores that within about 10 s, and restores it when three managers no longer list it. A worker that was offline
since the removal has no source for that fact.

A removal just before the loss of the managers missed the next heartbeat, and a faulty manager could still relay a removed operator's grant. Managers now
push their list at the commit, and add the operators without rights that have an unexpired grant. A worker refuses the grant of one that two managers list.
An independent tester of the operator's tools (a model) found that `manager endorse` called such a succession complete. The command reads no state, so it
now states the condition. A tester of the push (a model) found that workers refused a resumed operator's grant until their next heartbeat. Managers now also
push a list that has shrunk.

**Test.** `TestRemovalOfALogReaderIsPushedToTheWorkers`, `TestNoticesOfTwoManagersRevokeAKey`, `TestWorkerRefusesARequestThatHonestManagersRefuse`,
`TestJoinTokenEndsWithTheRightsOfItsCreator`, `TestManagerRelaysAGrantOnlyForItsOperator`, `TestRevokedAdministratorSignsNoSuccession`.

**Cost.** The rotation of an administrator's key revokes its tokens. Without a genesis administrator, a succession needs three managers.

**Earlier tokens.** The raise to level 4 reads the creator of each token from the unsealed events of the stream `access`, of which the state holds up to
1 MiB (`TestJoinTokenOfLevel3EndsWithTheRightsOfItsCreator`).

**Tokens without a creator.** A token has no creator if its event is in a sealed segment, if the raise starts at level 1, or if its creator was removed before level 4. The raise to level 5
revokes each, with an event (`TestJoinTokenEndsWithACreatorThatLevel3HasRemoved`). That must not stop enrolments unnoticed, so the client lists the usable ones and refuses the raise
(`TestRaisePlanListsWhatEarlierLevelsHaveNotKept`). A restore that raises an older backup revokes them without asking.

**The offline worker is a limit.** A worker that has received nothing since before the removal has the same state as in a history without the removal. In that history it must accept a
succession of two managers and that administrator, which is the purpose of the signature. Holders of those three keys can send it the same bytes in both. Only an expiry would
separate the histories, and it would strand the workers of a cluster whose restore comes later. The case needs the keys of two managers, so it is beyond P6, and
[the threat model](../../docs/internals/threat-model.md) states it.

**Log grants.** Below level 5 the state holds no grants, so a manager that restarts forgets those below its snapshot. If two honest managers did, a faulty one could relay such a grant for the
rest of its 10 minutes. From level 5, the state keeps the expiry of each operator's newest grant (`TestSnapshotKeepsALogReaderUntilItsGrantExpires`,
`TestManagerThatStartsFromASnapshotListsARemovedLogReader`).
