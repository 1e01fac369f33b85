# NET-16: a change of the address range is incomplete

Found by an independent tester of the service networks (a model).

**Trigger.** `network update --address-range`.

**Effect.** The old range stays unreachable for tasks, and a stopped agent's tasks lose their ingress ports.

**Cause.** Nothing clears `HasPreviousAddressRange`. Ingress connections and probes use the new gateway address at once, also towards tasks of the old
range.

**Fix.** At feature level 4, the previous range is released when its last task is deleted, or at once if it has none. Until then, ingress connections to a subnet of the previous
range have the gateway of that range as their source, and probes go to both of a peer's gateways.

**Tests.** `TestPreviousAddressRangeIsReleasedWithItsLastTask`, and `TestIngressReachesAWorkerThatKnowsOnlyThePreviousRange` in the kernel.

**Cost.** Twice the probes while two ranges exist. A task on a worker beyond both ranges keeps its subnet, so it does not delay the release, and must resolve names again then.
