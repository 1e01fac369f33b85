# A generic test that every written state reloads

## Problem

HALT-110 to 112 were three ways to a state that no manager could load. The existing histories reloaded snapshots too, but had honest stores, no moves with data,
and never reached a quota. They also compared only hashes, so a wrong index showed only once a decision read it.

## Decision

`TestEveryWrittenStateReloads` has histories of its own, because those of the golden hashes must not change. After each of about 260 blocks it compares every field of
the written and the loaded state by reflection. A list of compared fields would miss each new index, so the test lists the exceptions instead. The build tag
`smalllimits` caps the quotas of workers and volumes.

## Results

| code | histories | failures |
| --- | --- | --- |
| 1a39c0b6 (0.5.0) with the capped quotas, level 5 | 48 | 8 of HALT-110, 1 of HALT-111, 3 of HALT-112 |
| 32796df2, small limits | 3,000 | none |
| 32796df2, real limits | 1,000 | 2 in `Orchestrator.scanCost`, which each fork drops, and which is now an exception |
| 24b45dae with that exception, real limits | 1,200 | none |

The first generator found only HALT-110 in 48 histories: most mounts conflicted, and few moves began. The other differences in early runs were in the order of
unordered lists, and in caches.

## What remains

- A history takes about 1 s of processor time, 40% of it in the comparison, so 100,000 would need about 28 hours of one core. That run has not been made.
- Below level 6 the lying worker omits the markers of HALT-112, which is open there. So no history raises a cluster in which such a marker has already taken the ID
  of a move in progress. By reading, that move still overwrites the record at level 6.
- The budgets of a block's work, and the quotas of services, secrets and events, are not capped, and these histories are too small to reach them.
