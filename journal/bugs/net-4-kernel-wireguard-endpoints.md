# NET-4: a partition erased the endpoints of the kernel's WireGuard

Found by an independent tester of the service networks (a model), on Linux 6.1 in QEMU.

**Symptom.** After a partition, a worker that probed 17 or more peers listed them all without an endpoint, and stayed cut off while `ready`.

**Cause.** A session reset was a removal and an addition of one key in one `ConfigureDevice` call. Above 32 entries, wgctrl's kernel backend
(`buildBatches`) sends `Endpoint` and `ReplaceAllowedIPs` only with a key's first entry, which was the removal. wireguard-go is not batched.

**Fix.** The removals have a call of their own, so no key occurs twice in a call. If either call fails, the next update reads the device again.

The rest of the path agrees with wgctrl's source. Every batch repeats the private key and the port, which we set only when they differ. A peer has at most
two subnets, so its entry is never split. A dump of several messages is merged by key. We never set `ReplacePeers`.

**Test.** `TestResetPeersKeepTheirEndpoints` has a fake client with that batching rule. Without the fix it fails at 17 peers.

**Cost.** One more netlink or socket call for each reset.
