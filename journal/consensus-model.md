# Checking the one-vote rules exhaustively

## Problem

The safety argument of the one-vote protocol is one paragraph, and its liveness rests on rules that are easy to omit:
usable locks, no view entry past an unresolved view, relaying justifications. Random simulation rarely produces the
runs that need them, such as a certificate completed at one manager followed by silence.

## Options

Spin was the alternative to a checker in Go. It was not built, so there is no measured comparison. The reason: the stuck
states of interest are "nothing is owed once the Byzantine manager falls silent", which needs the transition relation
evaluated in two modes on the same state, and block validity is recursive. Both are a few lines of Go, and `go test`
needs no C compiler in CI.

Three abstractions keep the state at 24 bytes:

- No channels. Signed messages only accumulate, so the state is the set of honest signatures, and a manager may act on
  any subset of it.
- The Byzantine manager has no state. It has signed everything, and its blocks are created when first used.
- Liveness needs no cycle detection. The state graph is acyclic, so it is enough to inspect the states in which no owed
  step is enabled.

## Results

| views | states for Byzantine index 0, 1, 2, 3 | time of the largest |
| --- | --- | --- |
| 2 | 5,092; 36,827; 15,976; 5,092 | 0.3 s |
| 3 | 109,320; 1,128,729; 1,115,312; 359,832 | 9 s |
| 4 | 7,806,908; 25,555,336; 36,013,544; 27,200,874 | 478 s, 17 GiB for all four |

No property is violated. All nine variants that remove a rule fail within two views, with traces of 2 to 8 steps.

- **One rule is not needed by any checked property.** A leader that has proposed may still sign a skip vote, provided
  that it is its only vote of the view (checked for 2 views). Locks ignore the leader's vote, and a skip certificate still
  needs two other managers. The rule stays, because it makes the pair of signatures evidence.
- **Wrong guess:** that permitting block votes in past views would multiply the state space. At 3 views it changes the
  total from 2,683,395 to 2,713,193 states, so it is on by default.
- The model permits a skip vote at most one view ahead. The voting floor after a rejoin (nothing up to `w`, a skip vote in
  `w + 1`) depends on exactly that limit. This is an argument, not a checked result: rejoin is not modelled.
