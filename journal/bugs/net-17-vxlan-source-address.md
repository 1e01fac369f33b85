# NET-17: a VXLAN device keeps an old source address

Found by an independent tester of the hosts (a model).

**Trigger.** With VXLAN, a worker's name gets a new address.

**Effect.** The worker stays cut off.

**Cause.** Only the peers' names are resolved again after a failed probe. The worker's own is resolved hourly.

**Fix.** While any peer is unreachable, the worker resolves its own name again too, at the same intervals.

**Test.** `TestOwnNameIsResolvedAgainWhileAPeerIsUnreachable`.

**Cost.** At most one more lookup in 30 s.
