# SEC-46: a guest's revisions made a part of a proxy's view too large to send

Found by an independent tester (a model), by reading the code.

**Symptom.** Each deploy of a service adds a replica, has 120 KB of new container labels, and has an update delay of an hour. After 160 deploys, one part of the
Swarm view has 19 MB. A message may have 16 MiB, so a manager ends the stream of the worker that requests the part. A guest of the proxy's network can do this.
On real processes, a guest's 140 deploys froze the proxy's view, whose age had reached 34 s when the trial ended. The proxy's worker stayed ready.

**Cause.** The first part of a service held the template of every revision that one of its tasks runs. The limit of 10 revisions does not bound those.

**Fix.** Each template but the first has a part of its own, as a further `SwarmService` with only the ID. The server of the socket joins them.

**Test.** `TestSwarmViewPartsDoNotGrowWithTheRevisionsOfAService` and `TestRepeatedServiceIDContinuesTheTemplates`.
