# SEC-51: a key that was never enrolled could keep a manager degraded

Found in a review of the code (by a model), before any release.

**Trigger.** A manager with concentrators has 10,000 workers on their own connections. Anyone then sends it one greeting a minute that claims to have tried the concentrators.

**Effect.** The manager kept reporting that it is degraded, so witnesses did not count it against a worker that misses it.

**Cause.** The manager recorded the refusal before it had looked up the key.

**Fix.** Only the refusal of an enrolled worker counts.

**Test.** `TestOnlyTheRefusalOfAnEnrolledWorkerDegradesAManager`.

**Cost.** None. A compromised worker can still make that claim while the manager is full.
