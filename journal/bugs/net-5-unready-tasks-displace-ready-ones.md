# NET-5: a scale-up beyond 64 tasks refused connections

Found by an independent tester of the service networks (a model).

**Symptom.** A service went from 2 to 300 replicas while the new tasks pulled their image. Every worker refused its virtual address and its ingress port.

**Cause.** A worker receives at most 64 leaves of a trie of endpoints, chosen by hash. Ready, stopping and unready tasks shared one trie.

**Fix.** At feature level 4, a service with more than 64 endpoints has one trie for each class: serving, ready but stopping, starting, and the rest. Its own
leaf has the best class that exists. On networks, each other class has a further leaf, which workers merge, so `peers.NAME` lists starting tasks too. The
layout depends only on the current endpoints, and the proof format is unchanged.

A worker of release 0.3.0 takes the further leaves for hosts, which a service hides. It balances correctly, but its `peers.NAME` of such a service has only
the best class. Ingress ports have no further leaves, because that release would take them for the port's owner.

**Tests.** `TestEveryWorkerReceivesTheServingTasksOfALargeService`, `TestLeavesOfALargeServiceAreMerged`.

**Cost.** A worker receives up to 256 endpoints of a service that is changing, instead of 64.

**A shared `hostname`** had the same fault. Above 64 tasks, the name now has only the best class, and a scope that no worker reads holds all classes. Workers of
release 0.3.0 need no change. `TestEveryWorkerReceivesAServingTaskOfASharedHostname` shows it.
