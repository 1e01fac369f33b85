# NET-98: with routes on demand, a new client cannot reach a task whose agent is stopped (open)

Found by an independent tester of the workers' traffic (a model), in release 0.5.0. No fix was built.

**How it shows.** The agent of a database's worker is stopped, and a drain moves its client to another worker. All requests then time out, although both tasks are on one small network. A full mesh is not affected.

**Cause.** Only a running agent adds the route of a new sender. WireGuard drops the handshake of an unknown key, and the receiver's kernel has only the routes that its agent knew when it stopped.

**Options, from the code.** A relay through a worker that the receiver knows would show that worker the plaintext. Giving every worker all routes in advance is the full mesh. What remains is a process that outlives the agent, and
verifies a proof of the route that the sender presents, at no lower height than the agent's last. It would need the verifier, and would write the tunnel, the routes and both tables beside the agent. That is a second writer of the data path.

**Test.** `scripts/reproduce NET-98` runs `new-client-misses-stopped-agent.sh`, which is expected to fail.
