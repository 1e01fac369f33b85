# Level 1 outside the current logic

## Problem

Feature level 1 had its own algorithms in `level1*.go`, but [the small differences stayed branches](code-layout.md#the-fleet). There were 76 of them: 50 in
the orchestrator, 23 in the rest of the state machine, and 3 outside it. A reader of `applyExit` or `reconcileTask` had to evaluate both levels at once.

## What could be deleted

Almost nothing. A cluster that is upgraded from 0.1.0 stays at level 1 until an administrator raises it, and its managers replay logs of that level from
different snapshots. So every check that reaches a hash or a query response is still needed.

| check | result |
| --- | --- |
| No revisit after a reinstatement | Deleted. Level 1 reinstates no outdated task. |
| No byte budget at a command's admission | Deleted. Without recorded usage the budget is positive. Only a block's validation still needs the rule. |
| The migration of the event trails, which was tested twice in each block | It now runs once, in the operation that raises the level. |
| A replay weight of 0 | Kept. It looked like a rule for running beside 0.1.0, but snapshots store the chain weight, and managers compare it. |

## Options

| option | result |
| --- | --- |
| A struct of flags that level 1 supplies | No. Each branch would stay, under another name. |
| A copy of the first release's orchestrator | No. It duplicates the reconciliation, and has to follow every change of the store. |
| Clear the fields of level 2 when a block is sealed | No. Fields are read within their block, and the level can rise in the middle of one. |
| A table of function values | No. Each call would name its receiver twice. |
| An interface of the methods that level 1 replaces, and a type that embeds the current one | Chosen. |

At the current level the interface holds the controller itself, so today's rule is an ordinary method without a condition. There are 54 such methods in nine
interfaces. About half of the replacements are empty or return a constant. The two longest, for a task's exit and for taking a slot into a batch, repeat the
order of the current steps and share their helpers. The source grew by about 520 lines, of which 350 are in `level1*.go` and 95 are the interfaces.

An argument of an interface method escapes to the heap, so the rules take a slot by value where the caller's is on the stack.

One first attempt was wrong. It ran the current `DeployService` at level 1 and cleared `FallbackReplicas` afterwards, but the quota's footprint had
read the field by then. A search for the field's readers found it.

A direct call of a replaced method compiles, and would be wrong only at level 1. `TestLevel1IsTestedOnlyInItsOwnFiles` therefore reports it.

## Checks

`-histories 90` gave no difference from either release: 90 histories at level 1, 90 at level 2 and 30 that raise the level. In 40 of those at level 1, two branches
of the replacements did not run: a steady slot that joins a batch, and the default reason of a stalled rollout.

`quorate-lab execute --seed 711 --rate 4000 --duration 10s`, alternately, on a shared and heavily loaded machine. All runs printed the same digest.

| for one command | before | after |
| --- | --- | --- |
| CPU time of the executing thread, µs | 53.9, 52.9, 51.6 | 51.6, 51.8, 52.8 |
| allocations | 65.9, 66.1, 65.2 | 65.6, 65.3, 66.0 |

## Level 2

Its larger parts are already in `level2*.go`. About 50 conditions of one to four lines remain, and most of them only switch off a feature of level 3. At the
rate above, moving them would add about 350 lines, so they stay until level 2 is no longer the start of a rolling upgrade.
