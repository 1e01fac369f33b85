# HALT-31: a faulty manager displaced the manifests that two others needed after a loss of data

Found by an independent tester of the core (a model), also in 0.3.0. While one manager was paused, the faulty one four times stopped the commits and asked the other
two for snapshots. Those two later lost their data directories, and never caught up with the first.

**Cause.** The snapshots for a stalled peer were both the newest and the highest, so they displaced all manifests that [HALT-27](halt-27-displaced-manifests.md) keeps.
Seven of them also displaced the files of the only manager with data.

**Fix.** That of [HALT-30](halt-30-no-voucher-after-hung-disk.md) keeps the files and the log. The journal also keeps, for each peer, the highest manifest whose snapshot
that peer stores. It records those heights, because the peer may be unreachable after a restart. A peer's ping changes only its own entry.

**Test.** `TestRequestedSnapshotsDoNotDisplaceTheCommonOne`.

**Cost.** Up to three more manifests in the journal, and about 15 bytes in each record, which 0.3.0 ignores.
