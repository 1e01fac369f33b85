# CLIENT-5: `command status` called a proposal applied

Found by an independent tester of the clients (a model). `operator rm` exited with 7, `command status` of its ID with 0, and the key still worked.

**Cause.** The lookup saw only the result code of the command that stored the proposal.

**Fix.** `command status`, `LookUpOutcome` and the gateway report the outcome of the proposed changes: proposed while the proposal is open, applied
after its final approval, rejected if it ended otherwise, and unknown if its events have expired. From feature level 4 a result says that it stored a
proposal, so `receipt verify` prints `proposed`.

**Test.** `TestStatusOfAProposedCommandIsThatOfItsChanges`.

**Cost.** A lookup may read the events. A receipt from below level 4 still shows only that its command applied.
