# HALT-12: two clocks that were ahead stop the cluster

Found by an independent tester of the hosts (a model).

**Trigger.** Two managers' clocks are hours ahead for seconds.

**Effect.** Commands, restarts and evictions stop until real time catches up; `status` looks healthy, and a restore of a later backup does not help.

**Cause.** Cluster time never goes back. Clients date their sessions by the managers' clocks, so the state takes each session for expired, and the
orchestrator's clock stands still.

**Fix.** A manager whose wall clock is behind cluster time continues from cluster time, at 90% of the rate of its monotonic clock, until the wall clock has
caught up (`slewedClock`). Reports, clients and workers all get that time, so sessions are valid and timers fire. The manager logs a lead above a minute.
One faulty manager gains nothing: an honest clock has reached every committed time, and the lower rate keeps errors from adding up. The state machine is
unchanged, so the fix holds at every feature level.

Not chosen: setting cluster time back would revive expired sessions, whose commands could then apply twice, and would break the order of events by time.
A limit on each step would leave cluster time behind after every outage.

A second reader (a model) found that `--expires` added its duration to the CLI's own clock. During a lead of 8 h, `2d` gave 40 h and `3h` was in the past.
`operator ls` used that clock for the state `expired` too. Both now use the managers' time, as join tokens do.

**Tests.** `TestClusterTimeContinuesAfterTwoClocksAreSetBack` and `TestOperatorLifetimeStartsAtTheManagersTime`.

**Cost.** The lead lasts ten times as long as the jump. Meanwhile event times are ahead, timers and lifetimes take 11% longer, and an expiry that was given
as a date comes early by the lead. Time during which all managers are stopped shortens the lead, and counts toward no lifetime or deadline. Operators, join
tokens and proposals that the jump has expired stay expired.
