# TASK-178: a move without data stopped a replica during a pause

**Found by** an independent tester (a model), on real processes of release 0.5.0.

**How it showed.** During `orchestration pause`, `volume move --without-data` stopped the container, and its successor waited for the resume. `volume select` and `service move` did the same.

**Cause.** These commands stop tasks themselves, and none checked for a pause.

**Fix.** At feature level 6 they are rejected during a pause, as `task restart` is.

**Tests.** `TestCommandsThatGiveAnInstanceAnotherCopyAreRejectedDuringAPause`.
