# NET-30: a continued update took the names and ports of running tasks away

Found by an independent tester of the containers (a model).

**Symptom.** An update with the failure action `continue` changed a network and a port, and its image could not be pulled. The old tasks kept running, but their name did not
resolve and their port refused connections.

**Cause.** The end of the rollout drops the earlier revisions, and the directory then had only the names of stopping tasks.

**Fix.** At feature level 4, it also has the networks and ingress ports of all assigned tasks, and no other service can take such a port.

**Test.** `TestTaskWhoseReplacementHasFailedKeepsItsNamesAndPorts`.
