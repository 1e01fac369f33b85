# Separate machines at an MTU of 1,500

## Problem

The new leader policy had run only on one machine, and ten times the fleet only at an MTU of 60,000. The first runs on
separate machines found three faults. The current figures are in [the manual](../docs/internals/machines.md).

Unless a table says otherwise, a figure here is one run of 25 or 30 s with a slow manager. A and B are two sets of machines. One build
varies by a factor of 3 between runs on one set, so few differences in p99 below mean anything.

## BBR deposed an honest leader three times a minute

A run at peak load without faults (`dca077e`) had 47 depositions in 16 minutes, of all four managers.

**Wrong guess: pauses of the host.** A real-time thread on each core saw no pause of 15 ms. **Wrong guess: snapshots and collections.** Both
are frequent: a snapshot comes every 1.2 s and takes 0.15 to 0.4 s, and a mark phase every 2.3 s. A temporary build logged them, beside slow iterations
of the event loop and late pings. At most complaints the leader was doing neither, but one link's pings were 50 to 140 ms late, without a retransmission.

`ss` then showed a congestion window of 4 packets, with 87 kB queued. The machines' default is BBR, which drains a flow for 200 ms every 10 s
to measure its round trip. At an MTU of 60,000, four packets are 240 kB, which is why no earlier run saw it. The lab's packet network uses CUBIC.

| option | result |
| --- | --- |
| Longer deadlines | Not tried. They would have to exceed 200 ms, and a faulty leader could use them. |
| Tell operators to change the default | Not tried. BBR is a common default, and good for the other streams. |
| Consensus streams select CUBIC, or Reno without the permission (**kept**) | 13 depositions in 40 minutes, and none in the first 7. Reno was not measured. |
| CUBIC for every stream | p99 of 1,665 against 548 ms on set A, in a run that the next fault probably spoiled |

**The goal of one deposition in an hour is still missed.** Twelve of the 13 hit one manager, and ten of those came in the last 14 minutes, when
its host withheld a third of a core. Eight were for the sum of overdue time. The run was cut to 40 minutes, because the first attempt had used the rest of the time.

## Forwarding starved execution

In one run at ten times the fleet, **nothing committed for 19 s**, which violates P5. The faulty manager withheld its votes, and an honest one executed no
block for 59 s, with one core busy.

A follower searches its pool for work to forward once a millisecond, and a `Step` that has queued a message leaves the execution to the next `Step`.
The search visits every command that has already been forwarded. With a large backlog it takes longer than a millisecond, so every `Step` searched, found
one more command, and executed nothing. The backlog then only grew. Release 0.2.0 did not search while a block waited for its execution.

I derived this from the manager's heights and CPU time, and from the code; no profile of that run exists.
`TestSlowSearchesForWorkDoNotStarveExecution` reproduces it. At most one search now precedes each execution.

| build | runs with the slow manager | longest commit gap |
| --- | ---: | ---: |
| Before | 10 | 19,348 ms; then 1,967, 1,506 and 1,211 |
| After | 13 | 773 ms |

The search still takes time in proportion to the backlog.

## Reads were throttled at a lagging manager

Each commit woke every read that waited for a height, so such reads were charged from their fifth commit on. A manager that lagged by a few hundred milliseconds
exhausted that budget with honest reads. Waiters are now indexed by height, and the charge is gone.

| build, set A | effect p99 | read p99 |
| --- | ---: | ---: |
| Before | 548 | 1,330 |
| After | 468, 1,084 | 335, 1,055 |

A third run after the change is the one that stalled. Reads no longer took longer than commands, and the logs of the later runs that I read had no such throttling.

## Tried and not kept: deadlines that follow the cost of blocks

At ten times the fleet, the workers' handshakes and the setup depose 4 to 7 leaders within 30 s. Each failure after the first quadruples the limits, up to 4 s,
so the slow manager can then lead unnoticed. At peak load a start deposes one to three. I tried two changes together:

- The stall timeout grows by three times the follower's highest recent execution time, which decays in 10 s, and the overdue limit by four times that.
- The leader's pause after an execution may last three times that execution and 45 ms, instead of twice and 22 ms.

| 60 s on set B, seeds 2614 to 2616 | depositions | blocks/s | effect p99 |
| --- | --- | --- | --- |
| `de2a48f` | 4, 9, 6 | 47, 45, 54 | 438, 780, 539 |
| Both changes, run afterwards | 2, 1, 2 | 33, 33, 31 | 597, 391, 393 |
| `4e8f58e` | not logged | 34, 21, 23 | 361, 1,540, 374 |

Three shorter runs of each gave 447, 730 and 464 ms with the changes, and 1,056, 330 and 589 without. The depositions fall, but the gain in p99 is within the noise.
Neither change was measured by itself after the fix above, nor against the search for strategies. This is the first thing to try next.

## Tasks moved in the setup

The guess below was [confirmed, and the fault fixed](outdated-lease-reports.md).

Six of 27 runs of new builds at this size, and one of 8 of `4e8f58e`, moved 2 to 28 tasks "for the return or the lost lease" of a few workers. Where I looked, the
first moves were at heights 301 to 334, at the start of the setup. A lease must be missing for 3 s, so those workers probably lost it while all 19,600
connected, and their condition committed only after they had got tasks. I did not confirm that. One manager also reached the limit on open files then, and retried a write.

## Where a manager's time goes

This profile is of `836c097`, and covers 30 s of load and the final reads: 110 s of CPU time. The rows overlap a little.

| part | s |
| --- | ---: |
| The event loop, of which execution is 9.9 s | 13.2 |
| System calls | 13.3 |
| The Go scheduler | 13.4 |
| The collector's mark workers | 10.1 |
| Snapshots | 7.4 |
| Pages of reads | 6.8 |
| Admission of commands | 6.4 |
| Building assignment updates | 5.4 |

**Wrong guess: that the tunnels saturate in the steady state.** They use 85% of a core at 20,000 packets a second as at 42,000, and managers retransmit about
five packets a second. They do drop packets in the setup and after a restart. Letting a status carry the heartbeat would save a calculated 6% of the packets, so I did not build it.
Frontends would lift the limits on packets and open files, but not the one on execution, so they alone would not reach 65,000 workers.

## Builds and earlier figures

The [earlier runs](concentrators.md#earlier-figures-by-fleet-size) at ten times the fleet are of `de2a48f`, and the commit gaps of `a93d428`. The lossy runs and the long run are of `b179d92` with the change for BBR.
A fault hit the leader of a status sample up to 1 s old. In one run of `4e8f58e`, two of the three faults probably missed the leader.
In a first attempt each manager decided for itself, and two failed at once; I discarded that run of each release.

At an MTU of 60,000, release 0.2.0 had an effect p99 of 464, 632 and 521 ms, a setup of 10.4 to 12.7 s, and a restart of 5.4 to 6.4 s that refused about 16,000 commands.
Its p99 at one, two and five times peak load was 149, 117 and 151 ms, and 172 ms for the mix `large-services`.

## Seeds

| runs in [the manual](../docs/internals/machines.md) at commit 5f91c20 | seeds |
| --- | --- |
| The leader fails; 1% loss; 40 minutes without faults | 2501 to 2503; 1401 to 1403; 2702 |
| Ten times the fleet with a slow manager; with a restart of all four | 2614 to 2616; 2621 to 2623, of which the last moved three tasks |
| 2,000, 4,000 and 10,000 workers; a million tasks | 2641, 2642 and 2645; 2631 |

## Runs that only release 0.1.0 has had

Some runs on separate machines were made with release 0.1.0, and have not been repeated: 1,000 machines with a faulty
manager and a lost region, twenty minutes of power losses beside a faulty manager, full and slow disks, clock jumps, and
links of 80 Mbit/s at ten times the fleet. None had a violation. [Another entry](release-0.1.0-figures.md) has
their methods and figures.
