# NET-13: any host could inject VXLAN packets after a flush of the ruleset

Found by a developer (a model), and reproduced by an independent tester (a model).

**Symptom.** With VXLAN, datagrams from a host that is no worker reached a task between a flush of the host's ruleset and its repair.

**Cause.** The only filter of source addresses was in the host's table.

**Fix.** The router filters too. Its table accepts only the source MAC addresses of peers, and the VXLAN device has learning enabled, with which the kernel drops a
frame whose MAC address has a permanent forwarding entry for another machine. Neither needs the agent or the host's rules, and permitted traffic continues.

**Rejected designs.** A table with the `owner` flag ends with its process. An XFRM policy would interfere with the operator's IPsec. A secret that the host's table
writes into each packet would stop all traffic at each flush.

**Test.** `TestVXLANAcceptsOnlyPeersWithoutTheHostsTable`.

**A regression.** The first version replaced the device of release 0.3.0, and an independent tester (a model) saw connections fail during the upgrade. The agent now enables learning in
place. Such a device has no limit on the entries that it learns while the host's table is missing, but they expire.

**Limits.** VXLAN still trusts source addresses. That includes the address of a worker's
machine that the engine gives to its own containers, if that machine has lost the worker's table but not the engine's rules.

That conversion was removed when a rolling upgrade began to require 0.4.0. A device without learning is now replaced.
