# HALT-124: commits stop if a manager that has equivocated restarts while another has lost its journal (open)

Found by an independent tester of client histories (a model).

**How it shows.** One manager's journal is deleted. Another equivocates for 3 s, and restarts with the honest program. Commits [stopped in 6 of 11 runs](../reproduction-run.md) on 0.5.0, and in 1 of 5 on 0.4.0. These are two faults.

**Cause.** The faulty program signs skip votes that its journal lacks. The check of [HALT-10](halt-10-rolled-back-image.md) then makes that manager rejoin too, and two rejoining managers leave no quorum.

**A fix that was undone.** With 43d0b66e and fbf5c566, a manager with a stale journal abandoned its rejoin if a peer was rejoining too and evidence of this epoch named the manager itself. The argument was that it is then the one
faulty manager. A second reader (a model) refuted that: an honest manager keeps the evidence of an earlier rollback after it has rejoined. After another rollback, a faulty peer that only claimed to rejoin made it sign conflicting votes,
which release 0.5.0 does not. A fork is worse than a halt. `TestFaultyPeerEndsNoRejoinWithEvidenceFromBeforeAnEarlierRejoin` fails with that fix.

**Why it is hard.** The manager cannot tell a forged vote from a vote that it cast after the disk image from which it has started, and the peer that claims to rejoin may be the
faulty one. If it voted, those two could commit two blocks at one height, which today they cannot. The workaround is a [salvage](../../docs/operations.md#backup).

A safe rule exists for most such cases, and was not built. Beside a peer that claims to rejoin, the other two are honest unless there are three faults, and one of them has signed each commit. So the manager could wait until both have
closed a view, and name the higher of their blocks, for each view up to four past theirs. It fails if they name a fork, or if only one has voted for a last header, which no view-change vote may name. It needs a new rule in the model.

**Tests.** `TestCommitsResumeAfterAForgingManagerRestartsBesideALostJournal` and `TestCommitsResumeAfterAnEquivocatingManagerRestartsBesideALostJournal` are expected to fail.
