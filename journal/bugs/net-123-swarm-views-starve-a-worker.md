# NET-123: the replicas of one proxy delayed the Swarm views of all tasks on their worker

**Found by** an independent tester of the networks' limits (a model).

**How it showed.** A worker ran 300 replicas with the Swarm API on a network of 3,000 services. Another team's proxy there saw a new service after up to 25 s, and some replicas had no view after 90 s.

**Cause.** Each task had its own poller, so the worker fetched the same view 300 times within its one share of each manager.

**Fix.** The tasks with one spec share a poller.

**Test.** `TestReplicasOnOneWorkerShareTheRequestsForTheirView`. In one run of the tester's script, the other team's view then took at most 2 s, and none of the 301 views was older.

**Cost.** The agent still stores and decodes a changed view once for each task, and now does so at every poll. That CPU time was not measured. Different services with the same networks do not share a poller, and each needs an administrator's grant.
