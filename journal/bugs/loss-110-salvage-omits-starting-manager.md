# LOSS-110: a salvage silently omitted a manager that was starting

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The operator started the remaining managers, and ran `backup create --without-quorum` at once. Two managers that were behind responded while the
one with the newest commits was reading its log. The salvage exited with 0 and said "verified", but lacked 20,000 acknowledged services.

**Cause.** The client asked each manager once, and treated every error as a lost host. That included the refusal "the manager is reading its log", a port that
was not open yet, and a response that took over 5 s.

**Fix.** The client repeats the requests until each manager has responded, or its port has been closed or unreachable for 10 s. A manager that refuses the
stream, stalls the handshake or delays its response is running, and is never omitted: the salvage says that it waits, and fails at `--wait-timeout`. It names each
manager that it has omitted, with the reason.

A faulty manager could now block a salvage, so `--omit` excludes one by name. Not chosen: proceeding once three managers claim intact journals. That is safe
with one fault, but a salvage is for more than one, and a manager on an old disk makes that claim in good faith.

**Tests.** `TestSalvageWaitsForAManagerThatReadsItsLog` and `TestSalvageWaitsForAManagerWhosePortOpensLate` in `internal/manager`, and
`TestSalvageRecoversTheStateAfterTwoManagersAreLost` in `client` for the names.

**Cost.** A salvage with an absent manager takes 10 s longer.
