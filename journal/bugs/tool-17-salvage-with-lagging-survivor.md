# TOOL-17: a salvage was refused if one survivor had been offline

Found by an independent tester of the operator's tools (a model). One manager was stopped while 20 MB committed, and the hosts of two others were then lost.
`backup create --without-quorum` failed for good, although the fourth had the complete state.

**Cause.** A salvage needs two managers with the state, and the lagging one needed two running peers to vouch for a snapshot. The state hash chains the writes of each
block, so a certificate cannot verify a snapshot. The only manager with the state may be the faulty one, and could put its own operators into the backup.

**Fix.** A manager vouches in advance. Its pings carry a signature of the newest manifest whose snapshot the peer stores. The peer journals the signature, keeps that
snapshot as in [HALT-30](halt-30-no-voucher-after-hung-disk.md), and attaches the signature to its offer. A snapshot still needs two different managers. The signature covers the
epoch, so a replaced manager's cannot pair with a later faulty manager. It counts only after 2 s with a single source, so that a faulty peer cannot impose old snapshots.

**Limit.** Managers of 0.3.0 sign no manifest. If both lost hosts ran it, the operator still has to copy the data directory, as the error says.
A running faulty manager could disable the signature until the fix of [HALT-33](halt-33-false-second-source.md).

**Tests.** `TestLaggingSurvivorCatchesUpFromTheOnlyOtherOne`, `TestOfferOfTheOnlySourceNeedsTheSignatureOfAThirdManager`,
`TestPingsCarryManifestSignaturesOfTheNewEpochAfterAReplacement`.

**Cost.** About 80 bytes in each ping, and three signatures for each snapshot. While signatures lag, a manager keeps up to two more snapshots.
