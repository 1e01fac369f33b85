# An independent review of the resource rules

## Problem

Issue 24 asks for a review that finds nothing serious. This one read consensus, the replica, the transport, the pool and the backfill at `5f91c20`, before the
project's own adversaries. It found five faults, and none in the voting rules. Three are in the pool and the state, which the virtual lab replaces with a model.

## Reproduced and fixed

| fault | before | after | test |
| --- | --- | --- | --- |
| A viewer's backlog hides a leader's censorship | 1,062 to 1,147 ms; 108 without the backlog | 108 ms | `TestBacklogOfAViewerDoesNotHideCensorship` |
| TLS key updates are charged to nobody | 1.2 s of CPU time for 4.5 MB | 3 ms, and the connection ends | `TestOnlyRareKeyUpdatesAreAccepted` |
| At level 2, fields are counted by the schema of level 3 | Another state hash than 0.2.0's; an honest leader's block is invalid | equal; valid | `TestLevel2MatchesThePreviousRelease`, `TestFieldOfALaterLevelDoesNotInvalidateAnHonestPayload` |
| Each stream of a peer has its own gossip queue | 489 MiB more heap after 200 reconnections in 10 s, and a shutdown of 17 s | 41 MiB in all; 0.1 s | `TestReconnectionsShareOneQueueForGossip` |
| A viewer's expiring rival deposes an honest leader | complaints in 6 of 6 runs | in none | `TestExpiringRivalDoesNotMakeFollowersComplainAboutTheLeader` |

The first and the last ran with four real managers in virtual time, at a round trip of 20 ms. The second and the fourth ran on loopback. None ran at peak load.

**Censorship.** A follower times the leader only for what it has forwarded, and forwarded the three oldest commands in each millisecond. The signers now take
turns, and one session may use all three. Forwarding everything at once was rejected on paper: a client that sends a batch only to the followers would make an
honest leader overdue by the time to verify it. The virtual lab forwards one command of every session, so its search could not find this.

**Key updates.** `crypto/tls` accepts 16 of them before each byte of data, and does not report them. The socket now compares the records' sizes with the data
that TLS has returned. A filter on the size of a key update would miss a padded one. Our first version let the six-byte `change_cipher_spec` record, which
TLS ignores, count as negative content. The updates within one read of the socket, about 1,200 at most, are still handled before the check.

**Field counts.** `Command.FieldCount` is that of the newest schema, or that of level 1 if a field is malformed. The byte budget and the leader's selection used
it, and the limit of a block used the cluster's level. So any key could make the two releases of a rolling upgrade disagree, and a command of over 2 KiB
with a nested field of level 3 would have done so by accident. The generated histories missed it.

**Gossip.** The application waits for the peer's share after each message, and that wait kept the queue of a replaced stream. Each reconnection also lengthened
the next wait. The queue now belongs to the peer. In the same way a new stream got one message decoded before any wait, and a malformed one was free.

**Rivals.** A leader drops a forwarded command if it holds another with that sequence number, and checked only at that moment that the other could run. It now
proposes a contested command even if that becomes overdue. Keeping one rival for each peer would be more general, but needs a budget that a faulty peer
cannot fill. A rival that acknowledges fewer results can be blocked too; that case has a test of the pool only.

## Argued, and not fixed

- A faulty leader can serve commands as slowly as they are forwarded, which is 3,000 a second. A burst of 2,000 then takes 0.7 s.
- After a full block, the followers time no command until the next block, which their own reports force within 250 ms. One key's byte budget allows a full
  block every 4 s. Sixteen colluding keys can fill every block, and so hide censorship for a whole term.
- A forwarded command of 8 KiB or more does not replace a rival that acknowledges fewer results. A key that holds 40 MiB of results could use that to depose a leader.

## Ruled out by reading

- **Rejoin:** a late or replayed start-up reply proves no stale journal, and a copied nonce ends no rejoin early.
- **Lost data and replacement:** false heights, offers, partial batches and epoch-ending batches cost only the faulty peer's own requests.
- **Backfill:** a segment's size is checked before its decompression, and no peer waits for another.
- **Write backlog:** direct writes keep their order with the writer's, never block, and are bounded.
- **The raise to level 3:** a report with a later level's field enters no honest block.

The restore from a backup was not read.

## Reads that are refused at 5% loss

A client has one TCP connection to each manager, which carries about 200 KB/s at 5% loss and 40 ms. While the nearest manager is paused, results come from distant ones.
If they exceed that rate, the reads time out, and nothing cancels their responses, which keep the connection full.

| 35 s in the lab's packet network, one manager paused for 15 s, one run each | reads refused, of 3,500 | read p99 |
| --- | ---: | ---: |
| 10,000 tasks, default sizes of services | under 1% | 1,015 ms |
| 30,000 tasks, default sizes | 0 | 732 ms |
| `--min-replicas 150`: 408 replicas in the mean successful result | 1,471 | refused |

In the last run, all but five refusals were those of the three busiest clients, and they lasted until the end, long after the pause. The machine was overloaded, and there was
no control without the pause, so this is the probable cause and no proof. Cancelling abandoned reads, or lanes for results, would be the next step.

## Still unexplained

The commit gap of 3.3 s in [the catch-up entry](catch-up-under-attack-and-loss.md#still-unexplained). Reading gave no cause, and the scenario was not run again.
