# NET-98: with routes on demand, a new client cannot reach a task whose agent is stopped (open)

Found by an independent tester of the workers' traffic (a model), in release 0.5.0. No fix was attempted.

**How it shows.** The agent of a database's worker is stopped, and a drain moves its client to another worker. All requests then time out, although both tasks are on one small network. A full mesh is not affected.

**Cause.** Only a running agent adds the route of a new sender. This may be inherent in routes on demand.

**Test.** `scripts/reproduce NET-98` runs `new-client-misses-stopped-agent.sh`, which is expected to fail.
