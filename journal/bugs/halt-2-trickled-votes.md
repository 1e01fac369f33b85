# HALT-2: a leader stopped all commands by releasing its votes slowly

**Found by** an independent tester of consensus and recovery (a model).

**How it showed.** A faulty leader gave two followers a window of empty blocks, and the third one conflicting headers. Each commit then needed its vote, and it
sent one every 140 ms. No command or read completed for 17 s. Although it was proven faulty, it led again every 87 s.

**Cause.** The leader controlled every timer that judged it. Each commit restarted the commit timeout, a full window stopped the block timeout, and the term
timeout needed a vote after the term's end. Evidence from a peer caused no complaint, and any evidence excluded its signer for only a minute.

**Fix.**

- A follower complains when its oldest uncommitted vote, or the oldest work that it has sent the leader, is older than the commit timeout and 1 s. Nothing that
  the leader sends restarts or stops this timer. It also bounds a term: after its end, a vote for an open block causes a complaint, and the earlier blocks drain.
- Evidence bans its signer from leading for the epoch. Every manager complains about its views at once, which raises no limit. The ban follows from the stored
  evidence, so it outlasts a restart, and a manager sends its evidence to each peer that connects. Evidence against several managers bans none, or a cluster
  could be left without leaders.

**Tests.** `faulty_leader_test.go` in `internal/consensus/leadership`, and `TestEvidenceReachesEveryManagerAndEndsTheTermsOfItsSigner` in the simulator.
`TestPacedSchedules` lets the composer release messages one block at a time. Without the fix, it fails in 4 of 1,000 seeds, of which seed 116 is among those of CI.
My first version of it found nothing in 1,500 seeds: several programs at once, or the faulty manager's own node, exposed the leader first.

**Cost.** A leader whose blocks need over a second more than the commit timeout is deposed, also if a slow link is the cause. An honest manager that has signed
conflicting votes after a rollback of its disk does not lead until the next replacement.
