# NET-22: a TTL in the range of the tags is refused during an upgrade (open)

Found by an independent tester of the service networks (a model).

**Trigger.** During the upgrade, a client on a 0.3.0 worker sends with a TTL of 130 to 219.

**Effect.** Upgraded workers refuse its packets.

**Cause.** The receiver takes such a TTL for the [tag](net-3-outdated-endpoints.md) of another task.

**Not fixed yet.** No fix was attempted.

**Test.** No script shows it: seen on real processes, with a script that gives no verdict.
