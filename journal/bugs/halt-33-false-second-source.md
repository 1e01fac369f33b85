# HALT-33: a faulty manager kept a lagging survivor from catching up

Found by an independent tester of consensus (a model), by reading the fix of [TOOL-17](tool-17-salvage-with-lagging-survivor.md).

**How it showed.** One manager was down, and a second was behind the log of the third. The fourth was faulty: its pings claimed a higher height, but it offered
no snapshot. The lagging manager did not catch up, which a salvage requires.

**Cause.** The signature of the absent manager counted only while `countCatchUpSources` was 1, and that function trusts the claimed heights.

**Fix.** A signature counts once its own signer has been no source for 5 s, during which another peer was one. No third manager can reset that time, as it could
a timeout without progress by serving single blocks. With one source, 2 s still suffice. A snapshot still needs two different managers of the current epoch.

**Cost.** If a lagging manager cannot reach an honest peer for 5 s, a faulty one can make it install an older snapshot that this peer has signed. That snapshot is
correct and above the manager's height, so it only takes time.

**A mistake** in the first fix let a faulty peer do that with every snapshot of the epoch: an independent tester of recovery (a model) counted 121 installs in up to 52 s, against
one in 16 s. After an install, the signatures that its source attaches now count again only after 5 s. With that patch the tester counted 3 to 5 installs, and no delay.

**Tests.** `TestOneSourceCannotImposeSignedSnapshotsInARow`, `TestLaggingSurvivorCatchesUpBesideAPeerThatOnlyClaimsToBeAhead` and `TestOfferOfTheOnlySourceNeedsTheSignatureOfAThirdManager`.
