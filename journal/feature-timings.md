# Timing the other features

All figures are from `internal/e2e/timings` on a shared 32-core machine.

## Measuring 20,000 workers in one process

Real agents need four sockets each, and a process may open 20,000 files. Workers that are enrolled and absent go down after
10 s, and take no task afterwards. So the benchmark wraps each manager's network, and adds streams that send heartbeats and report
each assigned task as healthy. The managers do all their usual work except TLS for workers.

## What grew faster than its job

| problem | fix | before | after |
| --- | --- | --- | --- |
| The CLI waited for one service after another, and tasks with a command must stay up for 1 s. | Poll 128 goals at once. | 21.5 s for a stack of 20 | 1.1 s; 2.3 s for 200 |
| `stack deploy`, `stack rm` and `secret update` downloaded every service. | Filter by stack, name prefix or secret on the managers. | 61 ms to update an unused secret beside 2,000 services | 11 ms; 29 ms beside 20,000 |
| JSON was built as a map for each message, sorted, indented and escaped in further passes. | One streaming encoder with a cached plan for each message type. | 558 ms for 30,000 tasks; gateway 368 ms | 108 ms; 120 ms |
| Tables went through `fmt.Sprint`, a rune-wise copy and `text/tabwriter`. | Skip the copy for ASCII, and pad directly. | 198 ms for 30,000 tasks | 128 ms |

The client's read is 75 ms of each listing. The CLI had no way to list all tasks, so `service ps` now does without a name.

Polling later goals early has a trap: the second of two drains may make no progress for minutes while the first holds the disruption
budget. Only the goal that is displayed can therefore time out.

The shared poll interval first doubled, so a wait could end twice as late as its goal. It now grows by a quarter. Draining 20
workers still takes 292 ms, against 129 ms in the first run, which had 32 processors instead of 8 and two calls instead of three.
That difference is not explained.

## Left as it is

- A service's first placement in a block reads one word for every 64 workers: 5 µs at 2,000 workers and 30 µs at 20,000. A scale command takes
  4 to 5 ms at both sizes, so it does not show.
- A stack or secret filter scans all services on the managers. An index would have to be kept in every block for a rare read.
- Pages are read one after another, so a listing pays one round trip for each 5,000 items.
