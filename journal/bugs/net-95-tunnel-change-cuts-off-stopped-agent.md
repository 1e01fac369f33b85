# NET-95: with routes on demand, a change of the tunnel cuts off a stopped agent's worker

Found by an independent tester of the workers' traffic (a model), in release 0.5.0.

**How it shows.** A worker without tasks forwards an ingress port, and its agent is stopped. From 4 s after `network update --tunnel`, all requests through it time out. A full mesh is not affected.

**Cause.** A peer keeps the previous tunnel only for a worker that is marked down or that has responded to a probe. A held route never has that mark, and its worker is never probed.

**Fix.** During a change, a worker probes the peers without an acknowledgement that it holds or that have introduced themselves. It sends on the previous tunnel while the last response names that one.
These probes carry no introduction, and their loss is no fault. A stopped agent's worker gets one every 0.4 s until it returns or its route is dropped.

**Rejected, from the code.** Sending on the previous tunnel until the route shows the acknowledgement: a held route is up to a minute old, and the peer closes that tunnel after 10 s.
Probing every peer, as a full mesh does: all workers of the fleet would start handshakes with those behind each ingress port.

**Test.** `TestSenderWithAHeldRouteKeepsThePreviousTunnelUntilItHasTheNewOne`.
