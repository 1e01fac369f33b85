# HALT-124: commits stop if a manager that has equivocated restarts while another has lost its journal (open)

Found by an independent tester of client histories (a model). No fix was attempted.

**How it shows.** One manager's journal is deleted. Another equivocates for 3 s, and restarts with the honest program. Commits [stopped in 6 of 11 runs](../reproduction-run.md) on 0.5.0, and in 1 of 5 on 0.4.0. These are two faults.

**Cause.** The faulty program signs skip votes that its journal lacks. The check of [HALT-10](halt-10-rolled-back-image.md) then makes that manager rejoin too, and two rejoining managers leave no quorum.

**Workaround.** [Salvage](../../docs/operations.md#backup) the state.

**Test.** `TestCommitsResumeAfterAForgingManagerRestartsBesideALostJournal` is expected to fail.
