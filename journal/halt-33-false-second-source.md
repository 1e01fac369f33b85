# HALT-33: a faulty manager keeps a lagging survivor from catching up (open)

Found by an independent tester of consensus (a model), by reading the fix of [TOOL-17](tool-17-salvage-with-lagging-survivor.md).

**Trigger.** One manager is down, and a second is behind the log of the third. The fourth is faulty: its pings claim a higher height, but it offers no snapshot.

**Effect.** The lagging manager does not catch up, which a salvage requires. It does once the faulty manager is stopped.

**Cause.** The signature of the absent manager counts only while `countCatchUpSources` is 1, and that function trusts the claimed heights.

**Why it stays.** That condition keeps a faulty peer from imposing the download of an old snapshot. No other one has been tried. The trigger takes two failed managers.

**Expected failure.** `TestLaggingSurvivorCatchesUpBesideAPeerThatOnlyClaimsToBeAhead`, which also checks the workaround.
