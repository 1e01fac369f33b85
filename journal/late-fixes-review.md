# A review of late fixes on running clusters

An independent tester (a model) read each change below, and tried it through the CLI at eca37773. Each cluster had four managers and two to four workers as separate processes, with a network
namespace and a private Docker Engine for each worker. All ran on 10 of one machine's 32 vCPUs, which other work shared. Each trial ran once, unless a count is given.

| change | trial | result |
| --- | --- | --- |
| `exec-relay` (2bd0ad2c) | 40 MB in, out and on stderr, a slow reader, a terminal with resizing and Ctrl-C, exit codes, and 60 sessions in groups of 20 | All checksums and exit codes were right. |
| | A signal or a pause of the client, a kill of the relay or the agent, and a restart of the agent or the engine | No process took partial input for the whole. No relay, marker or descriptor remained. |
| | A pause of the agent for 3 s, a replaced program file, and an agent without root that has the unit's capabilities | The sessions succeeded. |
| Jobs in a restore (dd16b55f) | 16 jobs: pending, running, delayed, updating, scheduled, global, and completed after the backup | None got a task for its unfinished work. `job run`, schedules, `service resume` and a changed task spec all ran them again. |
| Moves (228ddbb4) | A source that is read-only before the move or during its first pass, also in a drain | The move was cancelled, and the task kept running. It succeeded once the disk was writable. |
| | A limit of 1 MiB/s beside a writer of 0.2 MB/s | The passes sent 20.6, 3.6 and 0.66 MB, and the writes paused for about 5 s. The seven `TestMove` tests with Docker passed. |
| Preemption (cf513204) | A service of high priority that needs all CPUs | The canary was preempted, and one task of the earlier revision stayed. |
| Port 7410 (0712a753) | A raise from release 0.4.0 | Its TCP and UDP users got grants and kept running. A new service was rejected. |
| Stop signals (2474dc2c) | `SIGTERM` to a job from level 4, then 280 other events, before and after the raise | The job failed. One that got `SIGUSR1` completed. |
| Shared networks | TCP, UDP and ICMP between guests on one worker and on two, by name, address and virtual address, and UDP with a member's source address | Nothing arrived, also with routes on demand, over 256 names and restarted agents. Members and guests reached each other, and labels were filtered. |
| | `stack restore` after `network unshare` | [NET-87](bugs/net-87-restore-makes-a-guest-a-member.md). |
| Routes on demand (6e419a1a) | Reading | [NET-86](bugs/net-86-no-event-after-an-upgrade.md). |
| Refusals at a full manager (48316687) | Reading | Nothing found. |
| The highest claim of a lag (908ac2e0) | Reading | Nothing found; see below. |

The highest claim gives a faulty follower nothing that a constant claim does not. The leader's pause is at most half of a block's cost whatever the claim, and its deadline allows three times that cost.
Followers ignore relayed claims and those of the leader, and no deadline depends on a claim, so a faulty leader gains no time.

After a crash of the agent, a relay discards its process's output until the next agent kills that process. With endless output, it used 38% of a vCPU meanwhile.

Traefik itself, systemd, the limits of NET-71 and NET-72, and a disk that turns read-only during a move's last passes were not tried.

## Times

Each time is that of the whole CLI command. The two columns of each table ran alternately.

| at a load average that rose from 54 to 406 | with the relay | with 2bd0ad2c reverted, on another worker |
| --- | ---: | ---: |
| a shell's prompt, median; highest of 30, in ms | 150; 258 | 150; 225 |
| `task cp` of 24 MB to the task, range of 3, in s | 3.02 to 3.04 | 3.03 to 3.04 |
| the same from the task | 3.18 to 3.24 | 3.24 to 3.31 |

The limit of 8 MiB/s for a key bounds both copies. An idle relay has 4 MiB of private memory.

| range of 3, in s, on four workers at a load average of 39 to 59 | 3 replicas | 100 replicas |
| --- | ---: | ---: |
| `service stats --no-stream` | 2.07 to 2.10 | 4.22 to 4.30 |
| `task restart`, with the default stop delay of 2 s | 3.32 to 3.34 | 3.29 |
| `service restore`, until all tasks run | 1.24 to 1.29 | 3.33 to 3.41 |
| `network share` of the service's network | 0.042 to 0.067 | 0.041 to 0.049 |
