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

## The model of pipelined views

Everything above describes the model of one block in each view, which commit 741d9ee holds. Pipelining added chains, forks, closing
votes, unsynced proposals and a second storage directory, and the earlier model had left out the rejoin, where the audit then found a
permanent stall. So the model was replaced before the new core was written.

A limit on the blocks of each view was too large by my estimate: about 10,000 states for a faulty leader's three blocks, times 500 for
each honest view. Two changes made it fit:

- **One budget of blocks for all views.** The checker spends it wherever a violation needs it.
- **No current views.** A manager may act in any view that a certificate could justify. That only adds behaviors, so it is sound for
  safety. Liveness is evaluated on what honest managers still hold, as if every certificate that the faulty manager completed were lost.
  The cost is that relaying a justification is no longer a checked rule. Complaints got a small model of their own.

| instance | bounds | states, over the four positions |
| --- | --- | ---: |
| one view | 6 blocks | 45,337,031 |
| two views | 4 blocks | 9,216,252 |
| three views | 3 blocks | 11,771,772 |
| window | 2 views, 4 blocks, a window of 2 | 17,590,389 |
| restarts and lost data directories | 2 views, 3 blocks, 3 failures | 43,659,888 |
| a lost journal | three instances of up to 3 views or 4 blocks | 13,438,988 |
| handovers | 2 views, 3 blocks | 5,273,097 |
| complaints | 1 view | 26,364 |

No property is violated, and all 36 weakened rules fail. Three of them are readings that the written design allowed:

| the design said | what fails |
| --- | --- |
| A read waits for the position of the *last* block vote. | A late vote in an older view is the last one, and lowers the barrier. It must be the highest. The same holds for leases. |
| A base must be within the window, and an empty first block always gets a vote. | That block is then a base outside the window, and no view can follow. The exception must cover bases too. |
| A closing vote that does not extend the highest commit counts as that commit. | The linking headers are unsigned. With them removed, a later commit is lost, so such a certificate must be invalid. |

**A false alarm.** The first deep run reported a stall after two lost data directories and a restart. The model had counted the leader's
unsynced copy of a final block as the surviving one. Losing every durable honest copy is outside the promises, so the model now
requires one.

With a rejoin, the lookahead of closing votes is checked only at one view. The product's three rest on the same argument.
