# The delay before the stop signal

## Problem

A task got SIGTERM in the block that removed it from the endpoints, so a client with a list from a second earlier still sent it requests. In ten
start-first releases and ten drains of two replicas, a client that refreshes each second and does not retry had 107 failures in 243 requests.

## Options

| option | result |
| --- | --- |
| A task state between running and stopping, with a timer in the state machine | Not built. It takes a second block and a second order for each stop, and a feature level. |
| A sleep in each driver | Not built. It would be written once for each driver. |
| A timer in the agent, from the assignment that omits the task | Chosen. The state already counts the task until its exit is confirmed. |

With the default of 2 s, the same run had no failure in 2,033 requests, and took 46 s instead of 7 s. A task without a port, or one that was never healthy, is
stopped at once, so the lab's effect latency is unchanged. Both runs are in `internal/e2e/invariants`.
