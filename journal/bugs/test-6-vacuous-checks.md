# TEST-6: some checks can pass without testing (partly fixed)

Found by a reviewer of the code (a model).

**The planted bug** "policy: a follower forwards more than the leader accepts" survived, because one viewer does not exhaust a follower's share at the
leader in the test's 2 s. `TestViewerCannotMakeFollowersComplainAboutTheLeader` now also runs three viewers, requires that no manager throttles
`peer_commands`, and catches the bug.

**The audit** passed although `slow`, `slow-unsuspected`, `frame-peers`, `withhold-block`, `serialize-fetch` and `block-base-fetch` never attacked as the
leader, and `censor-large` saw no large command. It now sends large commands, runs each behavior that has not acted on a new cluster, and fails unless
it acts there (`TestBehaviorIsInactiveWithoutItsOwnAction`). That adds about three minutes. `equivocate` and `forge-commands` need only act as followers.

**The slow-link test** committed its spec before it limited the links. `TestLargeDeployOnSlowLinksLosesNoLeaseAndMovesNoTask` now runs both orders.

**Not fixed.** The floods' limits grow with the delay of timers, which a flood can cause itself, since all run in one process. Fixed limits would fail on
a busy machine. A run that needs the higher limit is now skipped as inconclusive instead of passing, and `TestDelayedTimersExcuseNoSlowOperation` is
expected to fail. The viewer test runs in virtual time, so it cannot see CPU cost.
