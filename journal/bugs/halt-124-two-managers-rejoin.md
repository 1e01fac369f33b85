# HALT-124: commits stop if a manager that has equivocated restarts while another has lost its journal (partly fixed)

Found by an independent tester of client histories (a model).

**How it shows.** One manager's journal is deleted. Another equivocates for 3 s, and restarts with the honest program. Commits [stopped in 6 of 11 runs](../reproduction-run.md) on 0.5.0, and in 1 of 5 on 0.4.0. These are two faults.

**Cause.** The faulty program signs skip votes that its journal lacks. The check of [HALT-10](halt-10-rolled-back-image.md) then makes that manager rejoin too, and two rejoining managers leave no quorum.

**Fix.** A manager with a stale journal abandons its rejoin if a peer is rejoining too and evidence of this epoch names the manager itself. It is then the one faulty manager, and the protocol is safe whatever that one signs.
A first version also required that no evidence names another manager. The tester's script, in which the managers equivocate in turn, still failed with it in 2 of 2 runs under load.

**Tests.** `TestCommitsResumeAfterAnEquivocatingManagerRestartsBesideALostJournal`, three tests of its conditions in the same file, and four planted bugs.

**Cost.** A manager that was [rolled back](halt-10-rolled-back-image.md), and has already signed conflicting votes in this epoch, can be made to sign more by a faulty peer. Those are two faulty managers.

**What remains.** A forged vote that contradicts no other is no evidence. The manager cannot tell it from a vote that it cast after the disk image from which it has started, and the peer that claims to rejoin may be the
faulty one. If it voted, those two could commit two blocks at one height, which today they cannot. The workaround is a [salvage](../../docs/operations.md#backup).

A safe rule exists for most such cases, and was not built. Beside a peer that claims to rejoin, the other two are honest unless there are three faults, and one of them has signed each commit. So the manager could wait until both have
closed a view, and name the higher of their blocks, for each view up to four past theirs. It fails if they name a fork, or if only one has voted for a last header, which no view-change vote may name. It needs a new rule in the model.

**Test of the remainder.** `TestCommitsResumeAfterAForgingManagerRestartsBesideALostJournal` is expected to fail.
