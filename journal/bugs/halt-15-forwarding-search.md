# HALT-15: the search for commands to forward scanned the whole backlog

**Found** in [a run at ten times the fleet](../separate-machines-at-mtu-1500.md#forwarding-starved-execution), where nothing committed for 19 s. An independent
reviewer (a model) showed that the earlier change had only put one execution between two searches.

**Cause.** Once a millisecond, on the event loop, a follower visited every command that it had already forwarded, to find the oldest time and the first
command that it had not.

**Fix.** A session's commands are timed in order, so its first one has the oldest time. The session remembers where the search ended, and when its signer was
last throttled. A search now costs a constant for each of at most 256 sessions.

The same function forwarded the three oldest commands, so one key's backlog kept another's command from being forwarded, and the leader from being timed for it.
A review of unreleased work had found that. The signers now take turns.

**Tests.** `TestSearchDoesNotVisitTheForwardedBacklog` counts at most 2,000 visits for 2,000 commands, where the old code had 1,999,000.
`TestBacklogOfOneSignerDoesNotDelayTheForwardingOfAnother` covers the turns. The run at ten times the fleet was not repeated.

**Cost.** None.
