# Random histories on real processes

## Problem

The property tests of the state machine cannot see what a process does: whether it runs twice, outlives its assignment or keeps its secrets.

## Design

`internal/e2e/invariants` uses the managers of a development cluster, and starts the agents itself so that it can signal them. The in-process test cluster was
the alternative, but its agents cannot be paused or killed, and it skips the enrolment of `quorate worker`. Each task appends its own stages to one file, whose order is
the history. Sampling `/proc` instead would miss a short overlap.

Each step is one release and one fault, after which the cluster must settle. The budget of ready replicas is not checked in a step with an eviction or a crashing task. Faults of
several workers do not overlap, except in the pause of all.

## Results

Seeds 1 to 4 with 8 steps, and 5 to 10 with 16, passed and found no further fault. Two planted faults each failed seed 1:

| planted fault | failure |
| --- | --- |
| The driver does not look for the records of running processes | A task ran without an assignment after a rollback. |
| No grace period after an outage | A task was stopped without cause. |

One early run failed because no agent resumed after the pause of all. The shell that had started the test in the background had exited meanwhile, and its stopped
processes were killed with it; a stopped `sleep` showed the same. A failure now prints the state of each agent.
