# The rules of earlier levels behind interfaces

## Problem

Each feature level left its differences as branches in the current code. A reader of `addToBatch` or `applyExit` had to evaluate up to five
levels at once. The target was at most 60 inline checks, and **it was missed**: 120 remain. This command counts them:

```sh
git grep -hoE 'Is(Below)?Level[0-9]\(' -- '*.go' ':!*_test.go' ':!*level[0-9]*' | wc -l
```

| package | before (`263e81fb`) | after | methods in `rules.go` |
| --- | ---: | ---: | ---: |
| `state/orchestrator` | 113 | 13 | 85 |
| `state` | 78 | 28 | 29 |
| `state/store` | 52 | 34 | 12 |
| `state/query`, `state/scheduler` | 13 | 13 | |
| all others | 32 | 32 | |
| total | 288 | 120 | 126 |

## Design

The file `rules.go` of a package lists the methods that an earlier level replaces. The current rule stays where it was, with the receiver
`current*Rules` and without its condition. `level4_rules.go` has what level 4 does differently, `level3_rules.go` what level 3 does differently
from level 4, and so on: each type embeds that of the next level. So each file is also the list of what one release changed.

Three other parts moved. The raise has the files `level4_raise.go`, `level4_raise_plan.go` and `level4_restore.go`, which run only for a state of an earlier
level (15 checks, of which 6 left the count by the renaming of two such files). The numbers of tables and event streams and the size of a condition are one table, `formatsByLevel`.
Two predicates that only renamed a level check, `prefersGlobalTasks` and `recordsCountChanges`, became rules too.

| option | result |
| --- | --- |
| Replaced methods stay on the controller, as in [level-1-rules](level-1-rules.md) | No. Every direct call would compile, and be wrong only at an earlier level. |
| A receiver type of their own | Chosen. Only a call from one rule to another can bypass the interface, and a test reports that. |
| Each level embeds the interface of the next | No. That allocates for each level in each fork. A struct of one pointer fits into an interface value. |
| Slots as pointers | Tried first. They escaped to the heap, which raised the allocations of a command from 78 to 83. The rules now take them by value. |

The orchestrator selects its rules again as soon as the store's level changes, because a migration runs under the rules of the new level.

The source grew by 1,100 lines. `quorate-lab` grew by 0.8 MB of 47.5, because each type has a wrapper for every method that it embeds.

## What remains inline

| count | kind | reason |
| ---: | --- | --- |
| 23 | The definitions of the predicates, and their adapters for `consensus.Application` | They are no checks, but the command counts them. |
| 3 | The selection of the volume rules | Each is the one selection of its package. |
| 16 | Managers, consensus, restores and test tools | They decide what a manager may send at the committed level. Each is one condition, and they are spread over nine packages. |
| 78 | The state machine | See below. |

Most of the 78 guard one assignment, such as a stored field that an earlier level must leave unset, or are one term of a condition. A rule for
one of those would be a flag under another name, and a reader would have to open two more files for it. A few are in the innermost loops (`WriteTask`,
`normalizeSlot`, `FindShortage`), where the record would escape to the heap. About a dozen are early returns in short functions of `query` and
`store`. They could move in the same way, with little gain.

## Checks

All comparisons are with the commit before the change.

| comparison | result |
| --- | --- |
| Hashes, results, queries and snapshots of 550 generated histories, at levels 1 to 5 and across all ten raises | Equal. 220 of them ran again after the last change. |
| The hash of each of the 810,574 blocks that the orchestrator's tests execute | One test differed at first, and none in the end. |
| 81 tests of rollouts and workers, forced to each of levels 1 to 4 | Equal, apart from four tests at level 1 that deploy containers, which its schema rejects. |

The test that differed states a stop-first order at level 2, which no command of that level can. The first replacement of `stopRemotePredecessor` had
dropped a condition for that reason, and now keeps it. The generated histories could not have shown this. They also pass through the schema, so the
replacements of level 1 rely on it: they omit the branches for held tasks.

Of the 745 changed coverage blocks, five ran in no comparison and no test. Two are those that [level-1-rules](level-1-rules.md) names, and one is
an unchanged call of `recordInterruption`. The others return `false`: `proposesOnlyRevocations` at level 3, and `isChargedRemoval` at level 4.

`quorate-lab execute --seed 711 --rate 4000 --duration 10s` ran alternately, on a shared machine with a load average above 200. All runs printed the same digest.
The spread of the times is much larger than any difference.

| for one command | before | after |
| --- | --- | --- |
| CPU time of the executing thread, µs | 92.0, 83.8, 74.0 | 84.7, 81.5, 79.9 |
| allocations | 78.9, 78.4, 78.3 | 79.7, 79.0, 78.9 |
