# HALT-30: the cluster stopped for good after a hung data disk was replaced

Found by an independent tester of the core (a model), also in 0.3.0. The data volume of three managers hung while 3 MB committed, and was replaced by
empty directories. They stayed `starting`, although the fourth had all data. One hung disk sufficed if a second manager lagged and a third was down.

**Cause.** A manager journals a manifest after it has written the snapshot, and votes meanwhile. The fourth kept its two newest snapshots, whether or not
anybody else could vouch for them. Failed snapshot writes, and snapshots that a slow disk skips, had the same effect.

**Fix.** Pings list the heights of the sender's snapshots and durable manifests. A manager keeps the newest snapshot for which each of two peers can vouch, and the log
after it. One of the two is honest, and becomes the second voucher for the rest. A manifest is also journaled if its file cannot be written. What a manager accepts
is unchanged: the heights decide only what it deletes.

**Rejected.** To stop voting until the manifest is durable would halt a manager after 2 MB on a slow disk. To hash each snapshot before it is written would double
the work, and still leave the voter of two large blocks in flight without either manifest.

**Tests.** `TestVotersThatMissedSnapshotsRecoverFromOneManager`, `TestManifestsOfOnePeerDoNotReleaseTheSnapshotOfAnother`,
`TestManifestIsJournaledIfTheSnapshotFileCannotBeWritten`. `TestOneAbsentManagerRetainsNoSnapshot` checks the cost of one outage.

**Cost.** About 25 bytes in each ping. While two peers report no recent manifest, as in a rolling upgrade, a manager keeps up to two more snapshots and 256 MiB of log.
