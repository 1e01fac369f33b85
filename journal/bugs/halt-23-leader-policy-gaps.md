# HALT-23: gaps in the judgment of a leader

Found by a reviewer of the code (a model).

**Trigger.** A viewer's competing commands, colluding keys, or a leader that uses large blocks or the end of its term.

**Effect.** An honest leader was deposed, or a faulty one delayed or censored commands for a term.

**Causes and fixes.** The figures are effect p99 in ms, in virtual time on the reference network: the worst of three seeds at 100 commands/s. Each was measured
with only the rows above it. The first four come from [a review](../policy-review.md) and from [execution-queues](../execution-queues.md).

| cause | fix | before | after |
| --- | --- | ---: | ---: |
| The end of a term was not judged, and a deposed successor returned the lead. | A block is timed from its execution, and at its lock if it has not committed. An excluded leader is refused the view after its successor has failed. | | |
| A large block excused the next leader for 200 ns a byte. | The allowance is a round trip and at most 22 ms. | 362 | 97 |
| A leader ten times as fast queued blocks of 17 ms at its followers. | The wait of a block that nobody has certified counts as the leader's delay, and an honest leader pauses after saturated blocks too. | 1,254 | 189 |
| A leader left a follower that needs 45% more time behind, and then withheld its votes. | All managers pause for up to half of each execution while a follower lags. | 2,756 | 160 |
| A rival of a forwarded command expired, or acknowledged fewer results, so the leader seemed to censor. | The leader keeps the rival that fewer conditions can block, and proposes it even after its deadline. | | |
| A full block restarted the timers of all signers, for as long as it was the newest. | It restarts them once, for the signers that it includes. Other signers' commands excuse at most 1 s, and only small ones can displace a small one. | | |
| Bulk commands filled an honest leader's window. With one region at 200 ms, that deposed it 18 times in three minutes. | A leader adds no bulk command while 1 MiB of large commands is uncommitted. Their signers take turns across blocks. There was no deposition. | 348 | 318 |

The lab's strategies cannot end a term with a burst, so the first row has only unit tests here. The review measured 230 and 97 ms with a script.

**Differences from `caa1d95`.**

- There, only followers paused for a lagging peer. A false claim of a lag then built a queue: with blocks of 6 ms, the p99 rose from 115 to 155 ms. The leader now pauses too, and its own
  claim is ignored, which gives 112 ms.
- Its bulk window counted all uncommitted bytes, so a leader's own reports could postpone bulk commands. This one counts only large commands, and needs no change of the core.
- It refused an excluded leader after any deposition of its successor. A successor whose term has started has already made its own choice, so only a failure before that counts.

**Tests.** `term_end_test.go` in `internal/consensus`; `large_base_test.go`, `queue_test.go` and `TestBulkDataDoesNotDeposeAnHonestLeader` in `internal/verify/lab/virtual`;
`rival_test.go` and `displacement_test.go` in `internal/manager/pool`; `block_usage_test.go` in `internal/manager`. Nothing ran with a faulty leader of these kinds on real processes.

**What a faulty leader keeps.** [The manual](../../docs/internals/leadership.md#what-a-faulty-manager-can-still-do) lists it. While a backlog saturates every block, a leader that is twice as fast
keeps a queue within the allowance: 175 instead of 98 ms with blocks of 6 ms, and 221 instead of 136 with 17 ms. A manager that needs twice the time of the others still falls behind.

**Cost.** A claim of a lag lowers the saturated throughput by up to a third. Bulk commands commit at most about 3 MiB in each commit delay. A command whose signer has signed a second one with its
sequence number can apply just after its deadline. A 0.4.0 follower does not know the bulk window, so it may complain about a newer leader under several MiB of bulk commands.
