# HALT-37: two cut links stopped all commits

Found by an independent tester (a model). With the links A-B and C-D cut, commits and leases stopped, although all four managers were ready.

**Cause.** The fix of [HALT-9](halt-9-rejoin-tie.md) makes a follower compare headers while another follower is unavailable. With leader A, C cannot reach D,
so it waits for a header from B. B relayed headers only while it had to compare them itself, and its unavailable peer is the leader, not a follower. The
same held for every leader.

**Fix.** A follower also relays headers while the leader is unavailable to it. That adds no wait, and changes no voting rule.

**Test.** `TestCommitsContinueWithTwoDisjointLinksDown` fails without the fix for two of the three pairings.

**Limit.** A quorum needs a manager that reaches two others. With one manager down and a link between the other three cut, commits can stop, as P5 allows.
