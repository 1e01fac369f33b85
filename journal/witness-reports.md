# Witness reports

## Problem

Observations enter the state only through signed reports, which any leader can hold back and propose later. Sequence
numbers stop a report from applying twice. They do not stop a report that never committed from applying late: during an
outage honest managers sign a whole series, and a lying leader can feed the series in one block at a time.

## What "recent" and "renewed" mean

The starting design evicts a worker on three recent claims, renewed after the third committed, and does not say how the
state can know either. Three readings, compared by argument:

| evidence | against a stock of old reports | against a skewed honest clock |
| --- | --- | --- |
| the time at which the report executed | fails: the second old report of each signer passes as a renewal | fine |
| the report's own clock | fails after an outage, when cluster time is as old as the stock and follows it | that manager is never recent, which blocks evictions and replacements |
| the signer's committed height | holds: an honest manager cannot name a height before it commits | fine |

We use the height. A renewal is a report whose height is at least that of the block with the third claim. A report is
recent if its height is that of a block from the last 5 s of cluster time; the state keeps a height every 500 ms for this.
When time jumps, all stored reports stop being recent at once, and the first reports after it count only for the clock and
for facts. That costs one report interval. `TestReplayedSilenceReportsEvictNoWorker` feeds in 20 rounds of withheld
reports, with and without an hour's outage.

What remains: renewals that three managers really signed after the third claim committed can be proposed late, by the
first leader after an outage. The outcome is that of an eviction committed just before the outage, and two `heard` claims
undo it.

Old clocks are harmless, because cluster time never goes back, and so are old facts, because facts only accumulate.

## Holes found in the starting design

- **Claims must end with the epoch.** A replaced liar's unconfirmed "exited" would stay in the state, and pair with the
  claim of a later liar at another index: two witnesses, and never two faults at once. The handover block deletes all claims
  and reports, and honest managers report them again.
- **Worker indexes are reused.** Renewals signed for a removed worker would evict its successor. Removal resets the
  suspicion, so new renewals are needed.
- **"The same fact" can fail to happen.** A worker may tell each manager a different outcome. The exit would never be
  confirmed, and the slot never refilled. Among three exit claims with no two equal, two honest managers disagree, so the
  exit is confirmed with a fixed "disputed" outcome. Matching on the exit code alone was rejected: a liar could race with
  the right code and another message, and so hide or forge the cause.
- **A liar can flap a worker that only one honest manager hears.** Its claim is the third for silence, then the second
  for hearing. Such a worker has no lease from honest managers. We kept the thresholds, since three `heard` claims would let
  the liar keep down a worker that two honest managers hear; evictions are rate-limited.

## Bounds

A manager has at most one claim per live task, and claims about unknown tasks are dropped. Its first outcome stands: the
first version let a newer one replace it, with which a liar could have had the same rows rewritten and hashed in every block. Tasks can vanish without a
confirmed exit, so a cursor sweeps the claims: two rows for each row added, and 32 more whenever time advances. Facts are
grouped by task within a block, so one that two reports of the block hold is never stored. A worker that three lists hold
is in one of the two shortest, so a liar's long list of silent workers costs a sort and binary searches, not a lookup for
each entry.
