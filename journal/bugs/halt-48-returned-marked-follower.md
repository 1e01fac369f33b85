# HALT-48: commits paused for seconds after a marked follower had returned

**Found** by an independent reviewer (a model) of [the marks](../absent-manager.md). No release has it.

**How it showed.** An honest follower was paused for 1.5 s. The faulty one delayed its probe responses by 1.2 s, and withheld its votes and complaints once the other was back.
These are the longest commit gaps in ms, on real processes with the `small` preset on a loaded machine:

| 0.4.0 | with marks | with marks, without the pause | fixed |
| --- | --- | --- | --- |
| 93, 80, 86 | 3,895, 3,331, 3,314 | 78 | 77, 260, 229 |

**Cause.** A follower votes neither for a block that marks it nor for its descendants in that view, so only a view change lets it help again. That waited for the commit timeout, which includes
the jitter and the [tolerance](../leader-tolerance.md) of any one follower. The faulty follower raised both, up to 4 s. Before marks, no view change was needed, and a long timeout cost nothing.

**Fix.** A manager complains if a marked follower is available again and the oldest marked block does not commit within two round trips, three executions and 45 ms. Only delays that both other unmarked managers
have had extend that. It doubles with each of its own [recent expiries](halt-58-marked-faulty-manager-bypasses-tolerance.md), up to 4 s, so a faulty manager that alternates its own availability cannot stop commits. My first version doubled it with each failed view,
and ran only at the leader, which left [HALT-56](halt-56-marked-blocks-uncapped-timeout.md).

**Tests.** `TestCommitsResumeSoonAfterAMarkedFollowerReturns` in `internal/consensus` and `TestNoSingleManagerRaisesTheTimeoutOfAMarkedBlock` in its `leadership` package. The first one's limit of 400 ms was a wrong guess:
it omitted one ping interval and the view of the faulty successor. It is 500 ms: the test's longest gap is 453 ms, and the pause was 3 to 4 s.

**Cost.** The return still costs one view change, and excludes an honest leader.
