# Pulling before a stop-first update stops

## Problem

A stop-first update omits the old task and adds the new one in one order. With containers, the pull of the new image would be part of each replica's downtime.

## Options

**Delay the stop on the worker.** The agent keeps an omitted container running while its successor in the slot is being prepared. This took 15 lines and was built
first. It is not enough: the state machine has already taken the old task out of the endpoints, so it gets no traffic during the pull. A failed pull, most often
from missing credentials, still stops it. The delay stays, because it also hides the creation of the container in updates that need no pull.

**Hold the new task.** The old task stays assigned as the slot's predecessor. The new one is assigned as held, and its worker reports it as prepared. Once two
managers confirm that, the predecessor stops and the hold ends. This costs one more status round for each batch, and only if the image changes. Chosen.

## What the random histories found

The orchestrator's history checker now also runs with containers. Each row is one version of the hold.

| version | result |
| --- | --- |
| Stop the predecessor when the fact arrives. | Violations from seed 9 on. Other replicas fail during a pull, so a check of the parallelism at its start is stale at its end. |
| Check again after all facts of the block, and otherwise discard the held task. | 3 seeds of 300. The held task took the room of a pending replica, which then counted as unplaceable instead of unready. |
| Count such a replica as unready. | At least 7 seeds of 6,000. In one of them the rollout held and discarded forever, because the two checks disagreed. |
| Let the held task share its predecessor's reservation and replica count. | 1 seed, where the held task was on another worker. |
| Hold on another worker only while no replica is pending. | One panic within 3,000 seeds: a drain had made the held task itself a predecessor. |
| Stop such a task. | 10,000 histories pass. |

The wrong guess was that a task that never runs may overcommit its worker for a moment. Every decision that asks whether a replica fits saw that reservation.

## What remains

A hold on another worker ends by stopping both tasks, and the slot's next task finds the image there. Keeping the prepared container would need a further slot
phase that waits for an exit on one worker with a task on another.
