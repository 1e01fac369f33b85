# The starting design

Many entries say that "the starting design" assumed something, or had a hole. This entry records that design: the plan on paper before any code
existed. It is not a description of the product, for which see [Architecture](../docs/internals/architecture.md). It uses today's terms, and
[the index](README.md#old-terms-and-paths) lists the old ones.

## Problem

A cluster manager that replicates with Raft trusts every manager, so an attacker on one of them controls the fleet. The aim was a control plane that
keeps [six promises](../docs/internals/architecture.md#promises) while one manager is Byzantine, and whose commands still reach workers in four regions about as
fast as the network allows.

The parts that carry the safety argument were declared fixed: the voting rules, the read rule, the workers' checks, the change of the manager set and,
in principle, status by witnesses. Changing one needed a new argument, a model check and a journal entry. Everything else, including every number, was
a guess to be measured.

## What it chose, and why

**Exactly four managers and one round of votes.** With one fault, four managers meet the bound `n >= 5f - 1`, so a block can commit two message delays
after its proposal. Each view held one block, and the leader changed with every view, so there was no separate protocol for view changes. Each manager
cast one vote in a view, for the block or to skip it. The view ended with one of three certificates:

| certificate | made of | effect |
| --- | --- | --- |
| commit | three votes on one checkpoint | The block was final. |
| lock | the leader's header and two other managers' votes, each for that block or a skip | The next leader could extend the block. |
| skip | three skip votes, or the followers' votes for three different blocks | The view added nothing. |

**Votes sign the result of execution, and the scheduler is part of the state machine.** A command and its placements commit together, the leader has
no choice to abuse, and one certificate serves as both the client's receipt and the worker's authority. No existing Go engine certified results in the
same block, bounded a slow leader and recovered from a lost disk, so the consensus core was to be our own: a state machine without I/O that a
simulator could run.

**Rotation and local suspicion against slow leaders.** Rotation alone bounded censorship to one view. To protect latency, each manager could suspect one
peer, and vote to skip that peer's view one view early. The timeout was to follow the measured round trips, at 150 to 300 ms.

**Recovery without an operator.** Before it sent a signature, a manager synced its log, and then a high-water mark in its key directory. A manager whose
log was empty or older than the mark signed nothing until a fresh nonce of its own had committed. A snapshot was accepted when two peers gave the same
digest.

**Sessions and four outcomes.** Commands applied in the order of their session, and a client reported each as applied, rejected, refused or unknown.
Execution was total: a duplicate or a gap in a block produced no result, and did not make the block invalid. A read took the highest certificate of three
responses, and needed two equal results.

**Status by witnesses.** Workers signed nothing. They sent their status to all four managers, and the state believed a task status update on two managers'
reports, and that a worker was unresponsive on three. Reconciliation ran from one queue, with a fair budget in each block.

**Workers verify their whole assignment.** A complete task set under a Merkle root makes an omission as visible as a forgery. A worker also needed a lease
of 6 s, which was meant to bound how late a certified assignment could take effect.

**No certificate authority.** The genesis listed the keys. One command replaced a manager and gave all four new keys. The key of each secret was split so
that any two of the four shares open it, with a commitment to each share, and was also sealed to an offline recovery key.

## The numbers behind it

On one core of an AMD EPYC virtual machine, an Ed25519 signature took 32 µs to make and 72 µs to verify, or 23 µs in a batch. A BLS signature took 5.2 ms
to verify, so a certificate became three plain signatures. An append with `fdatasync` took 0.37 ms.

A model of the reference network, with 1 ms of processing at each hop, gave these times from a command to the worker, as p50 / p99 in ms:

| case | one round of votes | two rounds |
| --- | --- | --- |
| no fault | 70 / 105 | 89 / 121 |
| the faulty manager's views are skipped early | 90 / 136 | 119 / 163 |
| it stalls each of its views for 150 ms | 146 / 321 | 175 / 351 |
| it stalls each for 1 s | 571 / 1,157 | 600 / 1,187 |

Early entries call 105 and 136 ms "the floor". That was a wrong reading: they are the floor of this design, and not of the network.

## The second sketch: pipelined views

After release 0.1.0, the same model showed that a command waited about 40 ms for the next proposal, and that a quarter of the commands went through the
most distant leader. A near leader that proposes every 5 ms would give a p99 of 68 ms without a fault and 91 ms beside a manager that withholds everything.
With no interval and no processing, the network allows 60 and 83 ms.

The sketch that followed let a view hold a chain of blocks. A timeout sent a complaint that bound nobody, two complaints made every manager sign a
view-change message with its last vote, and three of those selected the next base. Leaders were to be ranked by the latency that they deliver, and still
change every 10 s. Only the rule for one view had been checked exhaustively. The fixes for eight further traps, in restarts, rejoins, reads and epochs, were
only argued. It also rejected letting workers assemble certificates from votes, which gained 1 to 7 ms in the model.
[pipelined-views.md](pipelined-views.md) calls this "the starting sketch".

## What became of it

| part | outcome | entries |
| --- | --- | --- |
| One round of votes that sign the outcome | Kept. | [vote-rounds.md](vote-rounds.md), [consensus-model.md](consensus-model.md) |
| One block in each view, and suspicion | Replaced by pipelined views and a ranking of leaders. One block in each view remains at feature level 1. | [pipelined-views.md](pipelined-views.md), [leader-policy.md](leader-policy.md) |
| The log and the mark | Replaced by a signing journal with one sync. The rejoin rule could stop the cluster for good. | [signing-journal.md](signing-journal.md), [rejoin-tie.md](rejoin-tie.md) |
| One digest for a snapshot | Replaced by a digest for each chunk. | [replica-structure.md](replica-structure.md) |
| Total execution | A block with replays or padding is now invalid. | [manager.md](manager.md) |
| Sessions | Kept, with fixes for expiry during an outage. | [sessions-and-unknown-outcomes.md](sessions-and-unknown-outcomes.md), [client-commands.md](client-commands.md) |
| Witnesses | Kept, after a comparison with workers' signatures. | [status-signatures.md](status-signatures.md), [witness-reports.md](witness-reports.md) |
| One budget for reconciliation | Split into classes. | [fleet-state-layout.md](fleet-state-layout.md) |
| The lease | Kept, but it did not bound lateness until managers checked their own freshness. | [manager.md](manager.md), [worker-guard.md](worker-guard.md) |
| Replacement in one command | Split into steps. | [replacement-in-the-state.md](replacement-in-the-state.md) |
| A commitment to each share | Replaced by one commitment to the key. | [secret-binding.md](secret-binding.md) |
| gRPC | Replaced by frames on TLS. | [wire-protocol.md](wire-protocol.md) |
