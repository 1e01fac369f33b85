# CLIENT-21: an outcome can be `applied` without a receipt (open)

Found by an independent tester of clients' request histories (a model): 6 of 182,000 commands, after lost responses and a restart of all managers. Their
results were right.

**Cause.** A receipt is a Merkle path into its block's results, with that block's certificate. Managers hold it in memory, and a snapshot keeps only the
result. The client then takes the result from a verified read, which two managers confirm but which does not verify offline.

**Not fixed.** No fix was built. Calling such an outcome `unknown` would hide a true result. The state hash is no tree over the stored results, so a read
cannot carry a proof of one. A fix needs a new operation that repeats a stored result in a later block, and a second form of receipt in every verifier.

**Why that would only narrow it.** The replay of the log rebuilds receipts, so the case needs a snapshot above the command on every manager, or a proof of
more than 1,000 blocks. The new operation would be a command itself. It needs a commit and a key that still has its rights, and its own receipt can be lost
in the same way. `LookUpOutcome` must also serve keys that may only read. So some results are known and have no receipt under any design, short of keeping
every receipt on disk for the life of its session. `quorate command cancel ID` already yields an offline proof: its certified rejection says that the
command has applied, and at which height.

**Test.** `TestAppliedCommandHasAReceiptAfterAllManagersHaveLostTheirs` is expected to fail.
