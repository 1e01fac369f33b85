# Two hours and 1,000 machines

## Problem

Nobody had run 1,000 machines since consensus was rewritten, and no run of a full hour had used the current leader policy. The figures are in
[the manual](../docs/internals/machines.md#an-hour-without-faults). Each is a single run, none has a counterpart of release 0.2.0, and the leader policy changed after each.

| run | commit | seed | violations |
| --- | --- | ---: | ---: |
| Rehearsal on 20 machines | `5f91c20` | 2901 | 0 |
| An hour with faults | `b73178a` | 2911 | 0 |
| An hour without faults | `b73178a` | 2912 | 0 |
| 1,000 machines | `9756366` | 2913 | 0 |

## The hour without faults

One leader was deposed, for its sum of overdue time, where the previous policy had deposed 13 in 40 minutes. But the 13 exclusions of this hour are
not much fewer: twelve became handovers. In ten of those, the leader's host had withheld 170 to 1,300 ms of CPU time within a second. In the other two it had withheld 10 and 40 ms,
and I did not find their cause. The longest commit gap was 110 ms.

## The hour with faults

The effect is the median of each second's p50 and p99, and the maximum, in ms.

| minutes | the faulty manager | effect |
| --- | --- | --- |
| 0 to 5; 5 to 10 | `manager-1-stall` | 102, 173, 805; 105, 182, 1,078 |
| 10 to 15 | `slow` | 89, 123, 254 |
| 15 to 20 | `censor` | 99, 135, 1,173 |
| 20 to 25 | `forge-orders` | 91, 132, 428 |
| 25 to 30 | `replay-orders` | 90, 124, 405 |
| 30 to 35 | `forge-status` | 93, 133, 300 |
| 35 to 40 | `withhold-block` | 94, 131, 366 |
| 40 to 45 | `flood-all` | 114, 188, 6,831 |
| 45 to 50 | `view-change-flood` | 95, 130, 431 |
| 50 to 55 | `equivocate` | 83, 120, 385 |
| 55 to 60 | `manager-1-stall` | 116, 195, 868 |

- **Loss lets the faulty manager depose honest leaders.** One late block at one follower, and the faulty manager's complaint, suffice. It then leads with overdue limits of 200 to 300 ms.
  I counted 55 depositions of honest leaders in the logs, including those of crashed ones; 26 came in minutes 33 to 43.
- **`flood-all` is the worst behavior here.** The two slowest restarts, 6.8 and 8.0 s, came during it. The commands of 6.8 s were sent 1 to 2 s before a crash of 5 s, so they probably
  waited through it. Why they were already that late is unexplained.
- 1,865 of 360,000 reads were refused, at least one of them outside the periods that the lab counts as cut off.
- **The faulty manager's process reached 2.1 GiB** under `flood-all`, and still had 1.3 GiB at the end. I did not determine whether the lab's code or the product's holds that memory.
  The honest managers stayed below 580 MiB.
- The crashes followed a fixed list of irregular times, not a random draw. The outage of 208 s was a mistake of my script, which did not restart a manager 1 s after its kill.

## 1,000 machines

The median of each second's p99 was 104 ms while the strategy was still honest, and 118 to 129 ms in each later phase. So the run's p99 of 234 ms comes from
few seconds. The south manager's host withheld 0.89 of a core over the whole run. The rehearsal had a p99 of 528 ms, with 2,500 processes on each machine of two cores.

Starting the machines took 11 minutes, and a command on all of them up to 200 s, where I had planned 30 s. The run of 190 s therefore cost 389 core-hours.

## Method

A history is append-only, so the hours' histories were collected in parts while they ran. A check of the parts so far is useful, but reports false violations of P1, P2 and P3
in its last seconds, because the files end at different times. A replay of an hour's trace needs 3 GiB before it sends anything.
