# HALT-22: a finished backup fills the managers' disks

Found by an independent tester of the operator's tools (a model).

**Trigger.** A backup while the managers' disks have little more room than the state needs.

**Effect.** All four managers fail for about a minute.

**Cause.** All four managers write the backup's file without a check of free space, and keep it for `backupDuration`.

**Fix.** A backup writes no file on a manager. The state is immutable, so the manager encodes it once for the digest, and again while the client reads.
A check of free space was not chosen: it would refuse the backup just when the disks are about to fail.

**Test.** `TestBackupServesAnyOffsetWithoutAWritableDirectory`.

**Cost.** The two managers that send the snapshot encode it twice. Every manager holds that state in memory until a minute after the last request, which
costs what has changed since. A request for an earlier offset encodes the snapshot from its start, and is charged to the key.
