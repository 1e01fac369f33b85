# HALT-110: `task restart` on a full worker made snapshots and backups unreadable

Found by an independent tester of the core (a model), in release 0.5.0.

**Trigger.** A worker has 4,096 tasks, one of them restarts in place, and the managers write a snapshot before the old task has exited.

**Effect.** No manager could start from that snapshot. A backup of that state passed `backup verify`, and could not be restored.

**Cause.** `RestartTask` checked the limits on a copy of the worker without the old task, and then added the new one beside it. The reader enforced the limit, and a
start fell back only from a snapshot with a wrong checksum.

**Fix.** The reader applies no quota, so the files of 0.5.0 open. At level 6, `hasRoomBeside` rejects the restart, also for addresses and spec bytes.
[Unreadable snapshots](../unreadable-snapshots.md) describes the fallback and the check of backups, which cover the whole kind.

**Test.** `TestRestartOnAFullWorkerLeavesAReadableState`, `TestAllManagersRestartBesideAnUnreadableSnapshot`, `TestManagerWithOnlyUnreadableSnapshotsCopiesAPeers`,
`TestBackupWhoseStateDoesNotLoadIsNotVerified`.

**Cost.** `backup create` and `backup verify` load the state, and so need a manager's memory. A task on a full worker that no other worker can replace cannot restart.
