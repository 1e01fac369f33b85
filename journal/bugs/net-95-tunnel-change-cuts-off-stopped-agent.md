# NET-95: with routes on demand, a change of the tunnel cuts off a stopped agent's worker (open)

Found by an independent tester of the workers' traffic (a model), in release 0.5.0. No fix was attempted.

**How it shows.** A worker without tasks forwards an ingress port, and its agent is stopped. From 4 s after `network update --tunnel`, all requests through it time out. A full mesh is not affected.

**Cause.** A peer keeps the previous tunnel only for a worker that is marked down or that has responded to a probe. A held route never has that mark, and its worker is never probed.

**Right behavior.** The peer sends on the previous tunnel until the worker has acknowledged the new one.

**Test.** `scripts/reproduce NET-95` runs `tunnel-change-cuts-off-stopped-agent.sh`, which is expected to fail.
