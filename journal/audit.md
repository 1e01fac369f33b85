# An audit from outside

## Problem

The lab's checker was written with the implementation, and takes two managers' word for the content of blocks. An assumption
that is wrong in both would pass. The audit in `audit/` was written by a model that read the documents, `api`, `certificate` and
the client's exported interface, and nothing under `internal/`.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Linearizability | A search (porcupine), or the order that results state | The stated order. It is checked against a sequential model, send order and real time, and each read then needs only a prefix. No search and no segments. |
| Exactly once | Count events, or make each command visible | Both. Each deploy has a unique label, so it raises the service's version by one, and every later result of that service depends on it. |
| Which processes run | The driver's records, or `/proc` | `/proc`. As a subreaper the audit keeps the tasks of a killed agent among its descendants. |
| What explains a process | The cause that the cluster records, or the commands | The commands: each applied one allows a number of starts and stops for 8 s. The cluster's own account would be circular. Only 4% of the commands can change tasks, to keep unused allowances rare. |
| The liar | A whole lab run, or `quorate-lab manager` among product binaries | The latter: it lies without a replay. Its counters show that all 16 behaviors act. |

## What it found

**One equivocation during one rejoin stopped the cluster for good.** The third full run hit it, in `rollback+equivocate`. Three
minutes after the liar had been restarted as an honest manager, all four stood at height 1994 in the liar's view 2367, three
voting and one rejoining. Restarting all four changed nothing. The tied view needed the rejoining manager's vote, and that
manager needed a commit. A replacement and a backup need commits too, so only the restore of an older backup was left. The
simulator checks only safety when a manager loses data beside a liar, so it could not see this.

`go run ./internal/verify/audit --seed N --filter '^wipe\+equivocate$' --duration 8s --max-round-trip 0`, for seeds 1 to 16, stalled in 12 runs
before commit 9e639fd and in none after it. The short run of `go test ./internal/verify/audit` includes that step.

**Two rejoins at once also stop it for good**, as the documents say. `wipe-then-kill+frame-peers` killed the liar while an honest
manager was rejoining. The liar had signed outside its log, so it rejoined too. The step asked for more than is promised, and now
kills only honest managers. The limit itself remains: a liar that stays away while another manager rejoins can be neither outvoted
nor replaced.

No run showed a wrong answer, a lost or repeated command, or an unexplained process.

## The lab's latencies

`go run ./internal/verify/audit --latency`, seeds 1 to 3, on a 32-core virtual machine with a load average of 45 to 90. Medians in ms:

| | lab | audit |
| --- | --- | --- |
| effect | 82.9, 76.9, 76.4 | 86.1, 80.3, 79.1 |
| ack | 79.7, 74.6, 74.8 | 79.3, 75.5, 73.8 |
| read | 45.1, 44.5, 44.7 | 48.0, 45.0, 46.4 |

The audit's effect is 3 ms later. It includes the wait for the next poll of `/proc`, which was not measured apart.

## Wrong guesses and failures

- The first version ran on bare loopback, where no honest manager lags. A proxy now gives each connection a random delay.
- Two of 12 short runs reported unexplained starts after a handover. That was the checker: it computed the end of the 8 s wrongly
  near the end of a record. The function has a test now, and both records pass.
- Commands of closed clients were first looked up only after the load. When the cluster stalled, they stayed unknown, the model
  lacked them, and one stall showed as hundreds of false stale reads. They are now looked up throughout. Read `completeness` first:
  after a stall the last few such commands can still fail other checks.
- `censor` at first took a victim that only the lab's own clients could be, so in the audit it only withheld its help, and the step passed
  all the same. The liar now takes a public key, and the step fails unless it has dropped a command of that session. In a full round with seed 301,
  the victim's longest gap was 802 ms, against 669 to 963 ms for the other sessions.
- Decoding the record and running all checks for each of 38 corruptions took the test to 257 s under `-race` on two cores. It now
  copies the record in memory and runs one check.

## Repeats

A full round passed all 17 checks at `f926890` (seed 310) and at `03ebdb4` (seed 505), after the changes to orders, reports and shares.
At `1206a0a` (seed 1307), a round with all 27 behaviors passed too: 38,072 commands, 7,929 reads, and a longest gap of 1.4 s. In it, `censor-large`,
`fill-peer-budgets` and both slow behaviors counted none of their main action, so it says little about those four.

## Partitions, upgrades and containers

The audit had no partition and no upgrade, those four behaviors had passed without acting, and its scenario on containers was a script outside the repository.

| Question | Options | Choice |
| --- | --- | --- |
| Which manager dialed a proxy | The kernel's list of sockets, or the descriptors of the five manager processes | The descriptors. The list took 40% of the audit's CPU time on a machine with 23,000 sockets. A lookup of the one socket with `netlink.SocketGet` refused every connection of one run; probably it matched other processes' bound sockets, which I did not confirm. |
| How the faulty manager comes to lead | Certify false round trips, or give it the shortest real ones | The real ones, since a false matrix would depose every leader of the later steps. If its main action is still missing, the honest managers restart to clear their exclusions. |
| Where the containers run | In the audit's program, or beside the tests that have private engines | Beside those tests, behind `-release-check`: they take over two minutes, which CI does not have. |

The causes of the idle behaviors were plain. No command of the workload had 8 KiB, the faulty manager rarely led, and it writes its counters only every 2 s.
Once every step had to show its action, `slow-serving` turned out to have served nothing in one round too. Its fault now repeats until it has.

**The observers on containers can fail.** A drain before the raise, where volumes do not hold tasks yet, failed with "a second machine has the volume".
With both tenants deployed on one network, the requests and the DNS queries both failed their checks.

**A manager that has rejoined shows `voting` before it votes.** In the round with seed 2903, one cast no vote for 7 s after its rejoin, during which it was restarted twice. The next step cut
the outbound links of a second manager. That one still received every vote, so it committed alone and served the receipts, while the other two could not commit, and all reads were refused
for the 3 s of the partition. This is within the bound of P5. In 13 partitions of a cluster without rejoins, no read was refused.

**The audit failed on `9756366`, and the fault was the audit's.** Evidence had just begun to bar a manager from leading for its epoch, so the step `equivocate` waited in vain for
conflicting proposals. The behaviors of a leader now run first, and `equivocate` must count conflicting votes, which is less than before. A leader's step that evidence has made idle
is printed and does not fail. With the same seed, 2905, and the same programs, the round then passed all 17 checks with no such step: 66,511 commands, 13,761 reads, and a longest gap of 1.5 s.
On containers, 51,724 volume writes and 4,546 probes between networks showed no violation.
