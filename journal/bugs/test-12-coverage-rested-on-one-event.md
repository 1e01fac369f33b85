# TEST-12: a check of coverage rested on one event

Found by a developer (a model), when a change of the leader policy failed `TestStateMachineUnderRandomSchedules` without a violation.

**Cause.** The test requires a reconfiguration in its 100 schedules, and had exactly one. In 1,000 schedules there were 20 before that change and 19 after it,
so about one change of timing in seven would fail the test by chance.

**Fix.** The test runs 300 schedules, which include the earlier ones. That chance is now one in 400.

**Cost.** About 10 s more with the small limits, for the composed schedules.
