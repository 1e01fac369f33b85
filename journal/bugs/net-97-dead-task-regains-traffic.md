# NET-97: with routes on demand and no quorum, a dead task regains its traffic once a minute

Found by an independent tester of the workers' traffic (a model), in release 0.5.0.

**How it shows.** One of two replicas is killed during an outage of the managers. Requests are refused for 0.8 s after the kill, and again after 61 s and 122 s. A full mesh has only the first period.

**Cause.** A worker without live targets gets no connection, so after a minute it is no longer probed, and its report is erased. By reading, a full mesh with endpoints on over 64 peers is affected too.

**Fix.** In both layouts, a worker stays probed while it lacks the task of an endpoint, as an unreachable one already did.

**Test.** `TestIdlePeerStaysProbedWhileItLacksTheTaskOfAnEndpoint`.
