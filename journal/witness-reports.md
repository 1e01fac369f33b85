# Witness reports

## Problem

Observations enter the state only through signed reports, which any leader can hold back and propose later. Sequence
numbers stop a report from applying twice. They do not stop a report that never committed from applying late: during an
outage honest managers sign a whole series, and a lying leader can feed the series in one block at a time.

## What "recent" and "renewed" mean

The [starting design](starting-design.md) evicts a worker on three recent claims, renewed after the third committed, and does not say how the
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

## Fewer bytes for each fact

At five times the fleet and 4,000 commands/s, reports were half of a block. Each repeated every fact until its commit. One run of each
build, on one machine (`generate --seed 301 --duration 12s --multiple 5 --rate 4000`), at one manager:

| build | report bytes for each task change | gossip sent, kB/s | consensus sent, kB/s | `CollectFacts`, CPU s |
| --- | ---: | ---: | ---: | ---: |
| `696ed47` | 18.3 | 546 | 1,830 | 0.69 |
| each fact in one report (`e66d5ef`) | 17.5 | 528 | 1,662 | 0.65 |
| and no outcome for a stopped task (`8dea7c7`) | 11.1 | 347 | 1,465 | 0.56 |

The last row contains other commits too, of which none changes what an honest report holds. Its consensus bytes include a change to relays.

**Wrong guess:** that repetition was most of the bytes. I expected a factor of two or three. But a report of over 1,024 facts already
waited for its predecessor's commit, and at this load most were that large. Sending each fact once gained 5%, and raised the reports from 8 to
13 a second, since the next one now waits for a proposal and not for a commit. The real waste was the exit code and message of tasks that had
been told to stop, which the state ignores.

**Why a liar cannot use the omission.** A report omits a fact once a block has held it, and a liar can show such a block and let it fail.
The manager notices when a later report of its own commits, and from then on repeats that fact in every report. Without that last rule,
the retry could fall into the liar's view again. `TestEveryFactCommitsWhicheverReportsAreLost` loses reports at random.

Not built:

- **Two managers report, and two wait.** It would save about 25 kB of a 100 kB block, or 2 ms on a link of 42 MB/s. With one manager down or
  lying, half of all facts would wait for the fallback's timer.
- **Hashes in the block instead of the reports.** A block would no longer be enough for its own execution, and the log's format would change.

## Useless facts

**From a stolen worker.** Storing 32,768 facts took 17 ms, and a worker could send 500 such messages a second. A worker now has a rate
of 4,000 facts a second, which is one such message in 8 s. The balance belongs to the key, or a reconnection would reset it. Facts about
tasks that the state may not know yet are examined again only when the worker's committed change counter moves, which the worker cannot
cause. Test: `TestFactsAboutUnknownTasksAreRateLimitedAndExaminedOnce`.

**From a liar.** Every honest leader copied its report of 512 KiB, so every block paid for it and nobody was late. On a link of 42 MB/s,
three copies are 37 ms.

| rule | verdict |
| --- | --- |
| A block with useless facts is invalid. | An honest report is useless too if two others were faster. It also needs a feature level. |
| Check the facts against the state at the report's height. | A false claim about a real task passes, and a busy fleet supplies new tasks. |
| A rate of bytes for each peer. | The burst must admit one full report, and one slow block a second is enough to set the p99. |
| A leader omits a report that dwarfs those of all other managers (kept). | A liar cannot raise its own limit. At peak load it is about 25 KiB. |

An honest manager can be the outlier, for example after its workers reconnect. It proposes its report in its own view. If its views are
skipped, it signs small reports after 1 s. An omitted report must still count as work, or its signer's timer would blame an idle leader.
My first version let it count forever, and a review found that a signer that then stopped caused endless empty blocks.

The liar's own blocks can still hold the padding. `BenchmarkUselessReport` gives 5.0 ms for validating and executing it. The transfer counts
as a late proposal.
