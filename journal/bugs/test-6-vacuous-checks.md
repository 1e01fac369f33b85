# TEST-6: some checks can pass without testing

Found by a reviewer of the code (a model).

**The planted bug** "policy: a follower forwards more than the leader accepts" survived, because one viewer does not exhaust a follower's share at the
leader in the test's 2 s. `TestViewerCannotMakeFollowersComplainAboutTheLeader` now also runs three viewers, requires that no manager throttles
`peer_commands`, and catches the bug.

**The audit** passed although `slow`, `slow-unsuspected`, `frame-peers`, `withhold-block`, `serialize-fetch` and `block-base-fetch` never attacked as the
leader, and `censor-large` saw no large command. It now sends large commands, runs each behavior that has not acted on a new cluster, and fails unless
it acts there (`TestBehaviorIsInactiveWithoutItsOwnAction`). That adds about three minutes. `equivocate` and `forge-commands` need only act as followers.

**The slow-link test** committed its spec before it limited the links. `TestLargeDeployOnSlowLinksLosesNoLeaseAndMovesNoTask` now runs both orders.

**The floods' limits** grew with the delay of timers, which a flood can cause itself, since all run in one process. A run that needed the higher limit was
first passed, and later skipped as inconclusive. Each honest operation must now succeed within 2 s (4 s on two cores, where one took 2.1 s), and the floods run alone in the last
[stage](../test-stages.md). The price is that they fail if other programs take nearly all of the machine's CPU time.

**The viewer test** runs on virtual time, so it cannot see CPU cost. `TestConflictingCommandsOfViewersCannotDelayHonestTraffic` now sends the same commands on
wall time, beside the floods' honest traffic.
