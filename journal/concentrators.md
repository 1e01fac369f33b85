# Concentrators

**Ported, with the changes under [The second design](#the-second-design).** The sections before that describe the unreleased commit `caa1d95`, to which their tests and figures belong.

## Problem

At 19,600 workers, half of a manager's mark phase was its connections, and their handshakes bounded its restart
(fleet-at-ten-times.md). 65,000 workers exceed the test machines' limit of 20,000 open files for a process.
The mechanism is in the manual.

## Choices

| question | chosen | rejected, by argument |
| --- | --- | --- |
| What runs in the concentrator? | TLS, the greeting and a multiplexer. The dispatcher stays whole, in the manager. | Answering heartbeats or building updates there needs a copy of the state or of the freshness rule, and so a second implementation. |
| How does a worker trust it? | The manager names its key on a stream that is bound to the manager's key. | A signed delegation needs an expiry by the wall clock, which workers do not trust. Keys in the manager set need a feature level and a reconfiguration for each change. Signing each handshake at the manager needs a load balancer on the manager's address. |
| How is it revoked? | A referral expires after 30 to 60 minutes: 24 handshakes a second at 65,000 workers. | |
| What happens at a restart? | The stream begins again on its connection, through the existing `EpochEnd`. | Replaying the status from the concentrator needs it to decode and merge statuses. |
| Who has a goroutine? | Nobody, at the manager. The dispatcher's loop became a `session` with non-blocking steps. | A virtual stream with a blocking `Receive` was less code, but kept a stack to scan and a wake-up for each heartbeat. |
| Which multiplexer? | Our own, of 500 lines. | HTTP/2 and yamux have a goroutine for each stream, and divide the link among streams instead of keys. |
| Can a worker fall back to the manager? | No. | 65,000 workers would then exhaust its open files, which stops its log as well. |

**A referral is a new power of a faulty manager.** My first sketch checked only the named key. The faulty manager could then name an honest manager, and the worker's
second stream there would have replaced its first one for ever. The manager's index in the TLS application protocol prevents that (`TestFalseReferralOpensNoStream`).

## First runs at ten times the fleet

These are single runs of 20 s with a slow manager, two concentrators of 3 cores for each manager, and the first steps of the flat store. The comparison with the same build without
concentrators is in the final runs. Letters name sets of machines. The published figures are in the manual.

| | before (`de2a48f`, other machines) | set A | set B |
| --- | --- | --- | --- |
| Effect p50; p99, ms | 153 to 178; 438 to 780 | 96; 225 | 110; 217 |
| Peak memory, MiB | 1,870 to 1,957 | 1,081 | 1,132 |
| Mark phase under load, ms | about 500 | 120 to 430 | 170 to 430 |
| Setup, s | 11.4 to 12.8 | 7.2, 8.0 | 8.2, 8.6 |
| Restart of all four, s | 6.2 to 7.9 | 5.3 | |

A manager then scanned under 1 MB of stacks. Reading the trunks and handling the requests took 0.24 of its 3.8 cores, on the slowest machine. The eight concentrators of set A used 0.5 cores each.

**The tail still follows the collections.** Seconds without one had a p99 of 113 to 128 ms. The same build marked in 125 ms on one machine and 390 ms on another, whose event loop was 74% busy.
On set B, two honest leaders had been deposed before the run began, one of them at the start of the setup, so a manager in a worse position led.

| attempt | result | kept |
| --- | --- | --- |
| Other goroutines populate the heap's pages, up to 80% of the collector's goal. The first touch of a page was 1.3 s of a restart's CPU time. | The snapshot was loaded after 1.26 to 2.06 s (mean 1.66) instead of 1.56 to 2.37 (1.99), in two restarts of four managers each, alternated. That build populated the whole goal. | yes |
| A stream checks its worker by index, instead of searching for the key | It removes a search that was 1.3% of a manager's profile | yes |
| Status updates wait from 25 ms of uncommitted execution, instead of 70 | p99 of 333 against 217 ms, one run each on set B | no |
| Bulk updates cover the fleet in 2.5 s, instead of 5 | Setup of 8.6 against 8.2 s, in the same two runs. The concentrators' tunnels began to lose packets. | no |
| Each worker has two primary managers, which report its status updates first in a backlog | Setup of 7.63, 7.61 and 7.72 s against 7.66 and 7.92, alternated; a third run without it did not finish in its time slot | no |

**Wrong guess: that duplicate status updates bound the setup.** The tasks are assigned over 6 s, in 12 to 26 blocks a second of 2,400 tasks each, and the last status follows 1.5 s later. Execution fills
4.3 to 4.6 s of that, two thirds of it for status updates. I attribute the rest to the leader's pause after an execution, and did not test that. Marking a block that exhausts its backlog budget as saturated would remove
the pause, but could queue blocks in front of a slow follower.

## 65,000 workers

**The first attempts never connected.** All workers dialed at once, before their enrolment. A manager's tunnel received 56,000 SYN packets a second, and queued megabytes from each machine, so every dial timed out and was repeated.
No connection was accepted for three minutes. Two staggered starts ended the same way: one 6 s later, and one during a new enrolment. This is the test network's limit on packets, but the product does not back off from it: its longest
pause between dials is 1 s, because workers must return within the grace period of 13 s. With the enrolment first and a ramp of 45 s (`fleet --ramp`), all connected.

At 19,600 workers, a simultaneous start on worker machines of 3 cores took 16 to 33 s until three managers had them all. Each worker makes eight handshakes instead of four.

In the first complete run, a million tasks started in 27.5 s. At 13,000 commands and 3,250 reads a second, all eight cores of each manager were busy, and 37% of the commands were refused. Of 48 s of CPU time in 10.5 s, reads took 12.5,
the event loop 5.4, the trunks 4.8, the admission of commands 3.9 and snapshots 2.8. The tunnel and the kernel took most of the machine's remaining time.

## Final runs

The figures are in the manual. Runs of `9756366` and `4e8f58e` alternated, with the collector's trace on. The workers of `9756366` started over 12 s, before the setup.

| runs | commit | seeds |
| --- | --- | --- |
| A slow manager, 40 s instead of the earlier 60 | `9756366` | 2911 to 2913 |
| A restart of all four, on a second set of machines | `9756366` | 2921 to 2923 |
| Without concentrators: a slow manager; a restart | `ff3e302` | 2911; 2921 |
| 65,000 workers at 13,000; at 4,000 commands/s | `ff3e302` | 2931; 2932 |

`4e8f58e` violated P6 with seeds 2913, 2922 and 2923. The setups of the restart runs took 6.9, 6.6 and 7.4 s, against 12.8, 13.2 and 11.3.

The restarts refused 6,854, 6,981 and 8,650 of 80,000 commands, against 14,662, 16,052 and 12,691. **Those counts are not comparable**: the kill came at a fixed time, which was second 10 to 11
of the new runs, second 13 to 16.5 of the old ones, and second 3 of the run without concentrators, which refused 45,597. No command had an unknown outcome in the new runs.

**Open: without concentrators, the setup took 18.0 and 14.1 s**, against 11.3 to 14.2 s for `4e8f58e`. The cause is unknown.

**The faulty manager of these runs served its workers honestly**, because no behavior of the lab altered the streams on a trunk. Every behavior otherwise withholds
its replies to workers, so a worker near that manager waits for a more distant one. The figures with concentrators are therefore too favorable, by an amount that I have not measured.
The behaviors now wrap each stream on a trunk (`TestBehaviorsReachWorkersBehindConcentrators`).

## The setup without concentrators

**Wrong guess: that the smaller budgets of level 3 keep blocks below the 1,500 workers from which assignment updates are paced.** I ran the setup of seed 2911 through the state machine alone,
with a temporary edit of `quorate-lab execute` that fixed the commands in a block. These counts are deterministic:

| workers | commands in a block | unpaced updates at level 2 | at level 3 | workers that a block of backlog changes, at level 2 | at level 3 |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 19,600 | 256 | 1,595 | 1,998 | 2,483 | 2,463 |
| 19,600 | 128 | 3,209 | 1,888 | | |
| 19,600 | 64 | 161,717 | 166,394 | | |
| 19,600 | 32 | 266,113 | 300,000 | | |
| 9,800 | 256 | 11,593 | 27,702 | 845 | 843 |

The level matters little, and the size of a block a lot: below about 100 deploys in a block, pacing stops. Faster execution makes blocks smaller, so it may have moved the setup across that
threshold. The runs with concentrators had 2,400 tasks in an average block, which is near the second row. I have no such count from the slow runs. The last row shows another gap: below 10,000 workers, a block of backlog is never paced.

A limit on the rate of updates would not depend on the size of blocks. But it would also delay small commands after each stall of the leader, and only a network that drops packets shows what it gains. I did not build it.

**One shared machine could not reproduce the regression.** At 9,800 workers and 150,000 tasks, one alternated pair had a setup of 6.9 s against 9.8 for `4e8f58e`, and 1.42 to 1.50 cores a manager against 1.63 to 1.79. A second pair had 16 against 74 s.
The load average was 200 to 900, and eight later runs of 2,000 to 9,800 workers, one of them of `4e8f58e`, did not finish their setup in 40 to 58 s. In a profile of the second pair, reading and answering the workers' streams was 37% of a manager's samples,
and the socket writes of heartbeat replies alone 12%.

## A restart refused recent workers

`TestConnectionOutlivesARestartAndFollowsAReconfiguration` failed under load: four times in 50 s, with eight race builds on two cores. A manager accepted streams once it had loaded its snapshot, and refused each worker whose
enrolment it had not replayed yet. The refusal ended the connection to the concentrator, and cost a direct worker a handshake too. The greeting now waits for the enrolment, and 32 of 32 such runs passed.
Delaying the whole trunk until the manager is ready would be less code, but would start the reconnection of all other workers only after the replay.

## A late secret failed its task

A run on a machine with ten times more runnable threads than cores had tasks that "exited" without a fault, which violates P6. The seven that I examined used secrets, and one had never been started. A worker gave up a secret after 30 s with a lease,
whether or not any manager had refused it, and heartbeat replies overtake all else. I inferred that cause from the code, and did not repeat the run. The timeout now starts when three managers have responded
(`TestUnavailableSecretFailsItsTaskButAnOutageOrSilenceDoesNot`).

## Earlier figures by fleet size

Before concentrators and the flat store, single runs of 30 s with the slow manager had these figures:

| workers | effect p99 of 0.2.0, ms | of `de2a48f` | setup, s |
| ---: | ---: | ---: | ---: |
| 2,000 | 124 | 120 | 1.5 |
| 4,000 | 184 | 115 | 3.2 |
| 10,000 | 198 | 186 | 5.2 |
| 19,600, with a million tasks (20 s) | | 1,102 | 51 |

At 19,600 workers and an MTU of 1,500, three runs each had these figures:

| | 0.2.0 | `de2a48f` |
| --- | --- | --- |
| Effect p99 over 60 s, ms | 361, 1,540, 374 | 438, 780, 539 |
| Peak memory, MiB | 1,785, 1,877, 1,795 | 1,918, 1,870, 1,957 |
| Setup, s | 11.5, 13.1, 11.6 | 12.8, 11.6, 11.4 |
| Restart of all four, s | 8.3, 7.1, 5.6 | 7.9, 7.3, 6.2 |

## The second design

A review of `caa1d95` froze one concentrator beside a faulty manager, and all 200 workers were marked down. The trunk and the sessions were kept, and the rest changed.

| question | chosen | rejected, by argument |
| --- | --- | --- |
| How does a worker trust it? | The manager signs each handshake, in a context that only a TLS server uses. | Referrals with keys needed an expiry, a second check, and a new referral in each epoch. |
| When does a worker leave? | After 3.5 s without a byte. The transport's keepalives tell a living concentrator from a frozen one. | "After one reply is 1 s late" would also move all workers at each restart of the manager and each loss of the quorum, which is when the connections should stay. |
| Can a worker fall back to the manager? | Yes, up to 10,000. | Without that, one concentrator is a single point of failure for its manager. |
| How do witnesses learn of a failure? | A flag in the report, which the state stores. | Not reporting needs no feature level, but would also withhold the status of all other workers. |
| Are the addresses stored? | No. | A restarted agent pays one more handshake. That may matter when 100,000 start at once. |
| Does the manager restart its own timeouts? | No. | Its claim and the faulty manager's are only two of the three that an eviction needs. |

The tests of `checkFailureBesideAFaultyManager` have four failures, each with one and with two concentrators. Without the flag, workers go down in both cases with a cut trunk. The other six
pass without it, because the workers move while their leases last. With a cut trunk beside a faulty manager, they lack a lease for up to 20 s: a concentrator cannot tell that from a restart.

Epoll in the concentrator is not built.
