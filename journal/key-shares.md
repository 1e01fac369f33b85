# A share for each key

## Problem

Four bytes from any worker key crashed a manager: `applyControl` took a worker's `pooledReader` for a set of lanes. The
frame fuzzer dialed only the client channel. Beyond that, most limiters counted for one stream or for nobody. A viewer
evicted a worker with log relays, one worker key froze every directory, and one reader took all query slots or pins.

## Options

| option | result |
| --- | --- |
| A token bucket for each key | It bounds one key, but not ten. A rate that lets one key send 50,000 commands a second protects nothing. |
| One bucket for all keys beside it | That was the directory's design. Whoever asks most often wins each refill. |
| Fair queuing for everything | Right for slots, but it puts a goroutine switch on the path of each heartbeat. |
| Processor sharing for flows, fair queuing for slots, dynamic thresholds for memory (chosen) | `Rate.Charge` takes 255 ns and allocates nothing. A key has state only while it has unpaid usage. |

Costs are estimated from sizes and counts, except in slots. Measured time would include the waits of a loaded machine,
and throttle honest keys just when they are slow already.

## Wrong guesses

- **Charging after the work.** A key with 1,024 streams passes the check on all of them at once. Client messages are
  charged before they are decoded, and refunded.
- **Waiting until the key has no debt.** All its streams then wake together. Each caller waits only for the usage up to its
  own charge.
- **Refunding a command when it enters the pool.** A viewer's commands, all rejected, were then free. The refund now
  follows the result.
- **Processor sharing as an average.** With a limit for each key, a key cannot make up for the moments in which it had
  competitors: 3,825 of an expected 4,000 a second in the property test. That is the definition, and the test's oracle was wrong.
- **A faulty worker harms only its own pushes.** Two that withhold the pacer's echoes close a small window. Responses now
  take at most half of it from pushes.

## Results

Real processes at peak load for 15 s, one run each, on a machine with a load average above 100. A viewer sent expired
commands, large reads and relays on 48 streams to each manager, and a worker key sent directory requests and reconnected.

| | effect p99 | read p99 | cores of a manager |
| --- | ---: | ---: | ---: |
| no flood | 214 ms | 166 ms | 0.82 |
| flood | 215 ms | 201 ms | 1.40 |
| flood, commit 4e8f58e | 1,864 ms | no response | 2.15 |

One key sent 6,000 scale commands a second without being throttled.

## What the generic tests find in 4e8f58e

`FuzzReadFrames` finds the crash with its seeds, which enumerate the frame header. Package `flood` ran three times with
`-exhaustive`, seed 1 and 40 to 500 variants, on a machine with a load average of 100 to 200:

| fault | result |
| --- | --- |
| relay flood | found in two runs, as failing log requests |
| frozen directory, unbounded streams | found in the one run with a worker key |
| a query of 12 MiB allocates 464 MiB | found once a trial waited 100 ms instead of 20 |
| replayed commands, filled query queue | missed: latencies of up to 3.6 and 1.8 s stayed below a limit that the load had raised |
| all pins taken | missed |
| large secrets | not generated |

The latency limit follows the delay of the process's timers, so the test passes on a loaded machine and sees less there.
`key_isolation_test.go` states the pins and the commands as counts.

## Not done: fewer reports and heartbeats

In a profile at peak load, signing, receiving and verifying 75 reports a second from each manager took 4.3% of a
manager's processor time, a part of it for each status update. Each step of a rollout waits for a report, and rollouts
run at peak load too, so an interval that follows the load would slow them for about 2%. Handling heartbeats took 0.7%
beside their system calls, and a lease needs a reply whichever message asks for it. The charges of `Rate` took 0.8%.

## A deployer spent a worker's share

A worker named all its networks in each directory request. With 2,048 long names the request ended the stream, and another tenant's network never arrived. With 4,032
short ones and a stopped manager, the worker lost four leases. The request is now bounded, so such a worker refreshes each selection less often. The kind to look for is
one key that makes an honest key exceed its share: [forwarded commands](certified-round-trips.md#what-was-wrong-at-first) were another case.
