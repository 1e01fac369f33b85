# SEC-7: rights outlasted a removed key (partly fixed)

Found by a developer (a model), and reproduced by an independent tester (a model). A removed operator's join tokens, its log grants and, for an
administrator of the genesis, its signature in a succession stayed valid.

**Cause.** Neither a token nor a grant named its operator, and a worker knew only the genesis.

**Fix.** From feature level 4, a token names its creator. It enrols no worker while that operator is inactive, and the removal revokes it. A grant names
its operator's key, and a manager relays it only for that key. Heartbeat replies list the revoked administrators of the genesis. A worker ignores the
signature of one that two managers list, stores that within about 10 s, and restores it when three managers no longer list it. A worker that was offline
since the removal has no source for that fact.

**Test.** `TestJoinTokenEndsWithTheRightsOfItsCreator`, `TestManagerRelaysAGrantOnlyForItsOperator`, `TestRevokedAdministratorSignsNoSuccession`.

**Cost.** The rotation of an administrator's key revokes its tokens. Without a genesis administrator, a succession needs three managers.

**Open.** A token from before level 4 has no recorded creator. A faulty manager can relay a removed operator's grant until it expires, because a worker
checks only the receipt: `TestWorkerRefusesARequestThatHonestManagersRefuse` is expected to fail. A fix needs a second manager's confirmation of the
reader, and was not attempted.
