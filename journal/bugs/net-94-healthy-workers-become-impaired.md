# NET-94: with routes on demand, blocked tunnels made the healthy workers impaired

Found by an independent tester of the workers' traffic (a model).

**Symptom.** A firewall blocked the two workers behind an ingress port. The two workers that forwarded the port became `impaired`, and the blocked ones got all new tasks.

**Cause.** A worker took two silent peers and no responding one for proof of its own isolation. In a full mesh it also probes three arbitrary workers. With routes on demand it knew none.

**Fix.** A worker whose peers have all been silent for 13 s probes a sample of up to eight of all workers. It blames or suspects itself only if the sample is silent for 13 s too. It finds the sample by querying random names in `/workers`, because the proof that a name is absent ends at the certified leaf of another worker. That needs no new message and no feature level, and a faulty manager cannot choose the sample.

| Option | Why not |
| --- | --- |
| Sample the routes that the worker has | They are those of the workers that it sends to, which a firewall can block together. |
| Never blame the worker | A blocked worker would keep getting tasks. |
| A fixed sample in the header of the routes | A fault behind an ingress port would make the whole fleet introduce itself to the same few workers. |

**Tests.** `TestWorkerWithRoutesOnDemandBlamesItselfOnlyAfterProbingASample` and `TestIsolatedWorkerHoldsTheRoutesOfASample`.

**Cost.** A blocked worker becomes impaired about 30 s after its tasks have begun to send, in place of 16 s. While it is isolated, it sends up to 16 more queries every 5 s. A blocked worker whose tasks do not send is still not noticed.
