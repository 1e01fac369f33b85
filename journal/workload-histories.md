# Histories of workloads

Schedules, canaries, preemption, undo and pauses each worked alone, and broke promises together. No generator combined them: the volume oracle judges only data, and the histories of
package `state` compare hashes.

## Design

The generator reuses the volume oracle's cluster, steps with their own seeds, shrinking and transcripts. It has its own agents, because those of the oracle consult the ledger at every start.
The checks read the simulated processes, the commands and the public queries. They import nothing below package `state`.

A feature counts only if it took effect, such as a victim that stopped or a run that got a task. The test fails if a pair of features occurred in no history.

It has no volumes, networks, GPUs, removed workers or faulty manager, and does not judge whether a preemption was due or minimal. A region's return needs 5 minutes, which few histories last.

## Wrong guesses

- The first checker flagged more histories than the product did. It had to learn documented exceptions: a service without slots has no canary stage, and `service resume` after a restore accepts a repetition.
- The query of tasks omits those of a removed service. The agents therefore never confirmed their exits, which went unnoticed until a fix made new tasks wait for them.
- Rejecting a second rollback seemed to end TASK-238. A deploy between the two brought it back in 34 of 20,000 histories.

## One function for the cluster's own stops

`Store.FindStopObstacle` replaced the separate rules of drains, rebalances, returns, volume moves and preemption. Writing them as one table showed the empty cells: moves had no rule for the last ready task (TASK-236),
and several ignored the status wait (TASK-237). A scale-down does not call it. It is never refused, and only chooses among slots, so the call would cost every scale command and decide nothing.
A second reading found no bug there: it waits for the status, and takes a ready task only when every slot but the one canary has one. The exception is a service with numbered volumes, which loses its highest slots.

## What it finds at level 5

Of the 28 fixed bugs of the state machine that concern outdated status, jobs, rollouts and capacity, 10,000 histories at level 5 show 19. Each was attributed by its violation, and where several bugs share one, by
the steps of shrunk histories.

| | Bugs |
| --- | --- |
| Found | TASK-180 to TASK-183, TASK-186, TASK-187, TASK-190, TASK-193 to TASK-195, TASK-198, TASK-200 to TASK-204, TASK-209, SEC-65, SEC-66 |
| Checked, but not seen or not told apart from another | TASK-185, TASK-191, TASK-196, TASK-199 |
| Not generated or not checked | TASK-184 (volumes), TASK-188 (a change of mode), TASK-207 (a preemption that is due), SEC-63 (expiry), SEC-64 (addresses) |

The count omits TASK-189, TASK-192 and TASK-197, which were bugs of the agent or the client, and TASK-205, TASK-206, TASK-208 and TASK-210, which were open when the generator was written, and which it does not check.

## What it found at level 6

It found the remainders of SEC-65 and TASK-238, two gaps in the first fix of TASK-236, TASK-239 and SEC-76, and SEC-77.

A scheduled job forgets that a revision has failed once five runs without an outcome have followed the failure. If no revision has succeeded, a rollback can then return to it. The checker permits that.

## Runs of 100,000 histories

Each run had new seeds, and followed the fixes of the previous one. A history takes about 25 ms of CPU.

| First seed | Histories | Violations | Bugs that they showed |
| --- | --- | --- | --- |
| 100,000 | 20,000 | 11 | SEC-77, TASK-250, TASK-251 |
| 120,000 | 100,000 | 19 | SEC-80, TASK-251, TASK-252, TASK-253 |
| 220,000 | 100,000 | 6 | SEC-80, TASK-236, TASK-237, TASK-252, TASK-254 |
| 320,000 | 75,000 | 7 | SEC-77, SEC-80, TASK-236, TASK-252 |
| 420,000 | 100,000 | 1 | TASK-209 |
| 520,000 | 100,000 | 5 | The open part of TASK-236 |
| 620,000 | 100,000 | 1 | None |

The other violations were false alarms, and the checker now permits these cases:

- The second tasks of an administrator's rotation, and that of a move which an update stops, exceed the key's quota.
- A release inherits the canary count of an unpromoted change of constraints.
- A replica of a global job counts its restarts anew after it has lost and regained its slot. The checker briefly permitted that after any eviction too, which a second reader (a model) showed to hide
  [TASK-246](bugs/task-246-return-resets-restart-count.md).
- A restored cluster does not know of replicas that only the old one had, and `service rollback` resumes an update that a restore has paused.
- One block ends a move and stops the replacement, or assigns a job's first tasks and preempts them.

## Cost of the fixes

The fixes of SEC-77, SEC-80, TASK-205, TASK-206, TASK-208, TASK-210 and TASK-250 to TASK-254 were timed together, with
`quorate-lab execute --seed 8123 --workers 19600 --tasks 300000 --rate 4000 --duration 10s` and `GOMAXPROCS=4`. Both builds ran side by side ten times, on a busy machine.

| | Before | After |
| --- | --- | --- |
| Serial time of a command, median (range) | 57.3 µs (43.3 to 61.1) | 59.3 µs (46.8 to 66.1) |
| Process time of a command, median | 89.5 µs | 92.0 µs |
| Allocations in a block of `BenchmarkPreemptionStorm` | 666 | 683 |

The difference of about 3% is within the range of either build. The time of `BenchmarkPreemptionStorm` showed none.
