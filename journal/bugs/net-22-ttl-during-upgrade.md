# NET-22: a TTL in the range of the tags is refused during an upgrade

Found by an independent tester of the service networks (a model).

**Trigger.** During the upgrade, a client on a 0.3.0 worker sends with a TTL of 130 to 219.

**Effect.** Upgraded workers refuse its packets.

**Cause.** The receiver takes such a TTL for the [tag](net-3-outdated-endpoints.md) of another task.

**Rejected design.** The receiver could learn each peer's release from probes or from its route. That knowledge lags behind an upgrade, a downgrade and a restart, and each lag
either refuses valid packets or skips the check.

**Fix.** A tagged packet also has the lowest bit of the DSCP, which the receiver clears. The default, class selector, AF and EF codepoints lack that bit, and arrive unchanged.

**Tests.** `TestTagPreservesTheDSCP` runs two routers in the kernel. Since 0.3.0 is no longer supported beside this release, an untagged packet opens no flow
(`TestUntaggedPacketOpensNoFlow`).

**Cost.** An odd DSCP arrives as the even one below it, and a task on a 0.3.0 worker sees the bit. A client on 0.3.0 that sets both such a TTL and an odd DSCP is still refused.
