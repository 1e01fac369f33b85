# An oracle for the rules of volumes

## The problem

The rules of level 5 had an executable model, but nothing compared the model with the code, and the model has no capacity, no rollouts and no real raise. The tests of
the orchestrator share its helpers, and so its idea of which instance a slot means. Nine testers in a row had found regressions in level 4's rules by hand.

## Options

| Option | Result |
| --- | --- |
| Port the model's state machine, and compare placements | Not tried. Any valid placement would count as a difference, and a wrong rule would be in both. |
| Real agents on real stores | Not tried. A history would take seconds, and the rarest finds below occur once in 50,000 to 100,000 histories. |
| Simulated agents, and a ledger of directories | Chosen. A history takes about 15 ms of one core. |

[`internal/verify/oracle`](../internal/verify/oracle) imports only `api`, `certificate`, the wire formats and package `state`, which a test enforces. It asks the state machine
for nothing that it judges. It does read the volume queries, to learn which instances an applied `volume move`, `select` or `rm` has given up. A move that took more than its
group would therefore go unnoticed.

- **Intent.** A rename that finds no data is wrong only if the operator meant the old volume. That intent travels in a service label, which the state machine stores with each
  revision and never reads. Rollbacks and restores then carry it without any code.
- **Remedies.** The operator knows no rules. It matches each message against a table of patterns, and does what one of them says. At the end of a history all faults stop, and
  it has 50 remedies to start every slot. It may give up data or remove a global service for that, if a message says so.
- **Shrinking.** Each step has its own seed, so a history stays valid without any of its steps. The shortest finds had three commands. Shrinking stuck slots once took
  200 s, because each attempt added 60 workers; it now has a budget.

## What it found at level 5

All of these were found on the day on which the rules were written, before any release had them.

| Kind | Trigger | Outcome |
| --- | --- | --- |
| Second writer | `node rm` of another machine with the name of a fenced worker | Fixed |
| Second writer | After a restore, `volume select` gave one copy a second number (three forms) | Fixed |
| Second writer | The claims of an unused external volume were converted on a store that another volume had taken meanwhile | Fixed |
| Second writer | At the raise, a removed service still wrote a host path on an unreachable worker | Fixed |
| Second writer | `volume select` chose an earlier copy of a host path on the same store, while a task on the newer one was stopping | Fixed |
| Empty start | A restore forgot an instance that had joined a known copy after the backup | Fixed |
| Outdated start | The first of two restores from one backup deleted a lost instance's name from a marker | Fixed |
| Empty start | A worker wrote the markers of the raise, and was removed before its store's key was confirmed | Fixed |
| Empty start | The same, through a backup that lacks the key | Fixed, also if the worker's name changes: LOSS-78 |
| Panic, and a diverging snapshot | A service was pending at the raise | Fixed |
| Task stopped by the raise | A pinned task still ran an earlier revision | The raise is rejected |
| Stuck restore | A marker vanished between two inventories | Fixed |
| Stuck slot | A global service took every new worker before a pending replica | Fixed |
| Stuck slot | A slot without a task kept an earlier revision, whose group no deploy or move could satisfy | Fixed |
| Stuck slot | A global task stayed assigned after its instance was numbered and then lost | Fixed |
| Stuck slot | A move refused instances that named one lost copy | Fixed |
| Empty start | After the raise, a reader of a host path whose worker was removed before it | Fixed: LOSS-73 |
| Stuck slot | After the raise, a global task waits for a completed job that has no instance | Fixed: TASK-92 |
| Stuck slot | The raise puts two stacks' volumes of one host path into one group | Fixed: TASK-93 |
| Useless remedy | About ten messages named a removed worker, no occupant, or a command that was always rejected | Fixed |

No history showed a rejected command with an effect. Most of the safety finds needed a restore or the raise, which the model had simplified most.

## False reports

Two reports that reached the authors were wrong. A change to a job replaces no task, so the running task is a job's from then on. And the exit of a job needs a third manager if
two disagree, which the simulated managers had not offered. About fifteen more were corrected before that. Most came from the ledger: it kept a selection that a restore had
undone, judged a task that level 4 had assigned, or took a global task's directory for a numbered instance's.

The first run with a raise passed, and showed nothing: 2,988 of 3,000 raises were rejected, because only three managers had reported. The tests now fail if any kind of step is
applied in fewer than 1 of 50 histories.

## Level 4

`TestKnownIssuesAreFoundAtLevel4AndAbsentAtLevel5` runs the triggers of LOSS-25 (two forms), 31, 53, 60, 62, 64 and 66 at both levels. Generated histories at level 4 break the
promises of level 5 in about 40% of the cases, but those include what level 4 documents, such as two replicas on one directory. LOSS-13, 21 and 27 depend on the engine or on a
cloned agent, and LOSS-57 and 59 on levels 2 and 3, so the oracle cannot show them.

## Planted bugs

`internal/verify/mutations/volume_bugs.go` removes 20 parts of the rules, one at a time. The first 2,000 histories caught each of them, 18 in at least seven histories and two in
only two. Every fourth history has therefore been restricted to one of four short lists of steps. After that change, only those two and a third were run again, and were caught.

## Results

The first run of 100,000 histories at level 5 took 228 s on 6 cores, and had one real find and three false reports. Its 1.67 million commands led to 1.39 million judged mounts,
830,000 of them with earlier data. `go test -v` prints the outcomes of all 35 kinds of steps. These are from that run:

| Step | Applied | Applied after a remedy | Rejected | Nothing to act on |
| --- | ---: | ---: | ---: | ---: |
| Create | 134,147 | 22,469 | 11,557 | 105 |
| Rename | 49,155 | 11,655 | 5,596 | 789 |
| Change of mode | 28,467 | 8,645 | 4,617 | 392 |
| Change of mounts | 36,892 | 10,379 | 5,582 | 536 |
| `node rm --force` | 51,243 | 0 | 0 | 3,430 |
| `volume move` | 22,400 | 0 | 37,896 | 16,576 |
| `volume select` | 35,425 | 0 | 10,066 | 50,274 |
| `volume rm` | 6,064 | 0 | 34,147 | 1,780 |
| `restore finish` | 49,152 | 0 | 260 | 4,296 |

After the fix of that find and of the false reports, the same 100,000 histories had no violation.
With a raise, 50,000 histories had the three open bugs once each. `raise_issues_test.go` has their tests, and the generated histories do not exempt them.

## Not covered

A cloned store, a faulty manager, volume plugins, several commands in one block, operators below the role admin, the limits of size, a raise or a restore that spans several blocks,
and the restore of a level 4 backup after the raise.
