# TOOL-25: at level 2, one rejected command kept a manager from returning to 0.3.0

Found by an independent tester of the fixes (a model).

**How it showed.** All four managers had been upgraded from 0.3.0 at level 2, and a command above 2 KiB used messages of level 3. A manager that then
returned to 0.3.0 exited with "this build replays the log differently".

**Cause.** Once no manager reported an earlier release, commands got the charge of 0.2.0: see [HALT-18](halt-18-charge-of-later-fields.md).

**Fix.** The state of level 2 can have no new field, but every release stores the sequence number of each manager's last report, which only has to rise.
This release makes it odd while two reports name 0.3.0 or are odd themselves, and fewer name 0.2.0. The same condition selects the charge of 0.3.0.

In the first version, one reported level outweighed all odd numbers, so a faulty manager could select either charge permanently. Reports of level 1 also had a
random parity. An independent tester of consensus (a model) found both by reading.

**What remains.** A replacement clears the reports. The first blocks of the new epoch have the charge of 0.2.0, and a faulty manager can select the charge until two
honest managers of the old set have reported. They remember the parity only in memory, so it is lost for good if two of the three restart in that window.
The state of level 2 cannot keep the reports, because both earlier releases hash it without them.

**Tests.** They covered the replay by both releases at each step of the upgrade, false reports of a faulty manager, level 1, and a replacement.
None ran release 0.3.0 itself. That of the first block after a replacement was expected to fail.

**Cost.** A single manager that moves to 0.3.0 after an upgrade from 0.2.0 cannot be told from a faulty one, and diverges at such a command.
The first version handled that case, so a test kept it as an expected failure.

**Closed.** A rolling upgrade now starts from 0.4.0, and no manager returns to 0.3.0, so nothing has to agree with its live blocks. Reports no longer
carry the mark, and the tests above are deleted. The state machine still reads the marks of 0.4.0, because its logs of level 2 must replay:
`TestReportsSelectTheChargeAtLevel2`. A search for the charge during the replay alone would not do, because a manager that lags fetches such blocks from its peers.
