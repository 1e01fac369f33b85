# LOSS-74: a move starts a second writer of a global plugin's volume

**Found by** a tester, on real processes, before the release of feature level 5.

**How it showed.** A running replica mounted the volume of a global plugin with the default scope, which is `local`. After `volume move`, the old and the new task both wrote it for 5.8 s.

**Cause.** Rule 7 took copies on two stores for different data, so a writer waited only for tasks on its own store. A plugin can attach one disk to both workers.

**Fix.** A writer also waits for the stopping writers of its instance's earlier copies on other stores. That covers `volume select`, and each mount whose data the cluster cannot locate: plugins, external volumes, devices and host paths. A plain volume does not wait, because its copies are distinct, and a task that hangs on a failed disk would block the move.

The wait ends when the old worker is down, removed or without a usable store, because a move is the remedy for those. The old task may then still run, which only the scope `shared` excludes.

**Test.** `TestWriterOfANewCopyWaitsForTheWriterOfTheOldOne` fails without the fix. `TestMoveOfAPlainVolumeWaitsForNoExit` covers a move that must not wait. A move from a worker that is down now waits too: `TestMoveFromAWorkerThatIsDownWaitsForAConfirmedExit`.
