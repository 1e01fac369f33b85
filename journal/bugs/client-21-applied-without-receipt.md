# CLIENT-21: an outcome can be `applied` without a receipt

Found by an independent tester of clients' request histories (a model): 6 of 182,000 commands, after lost responses and a restart of all managers. Their
results were right.

**Cause.** A receipt is a Merkle path into its block's results, with that block's certificate. Managers hold it in memory, and a snapshot keeps only the
result. The client then takes the result from a verified read, which two managers confirm but which does not verify offline.

**Options that lost.** Calling such an outcome `unknown` would hide a true result. The state hash is no tree over the stored results, so a read cannot carry a
proof of one. An operation that repeats a stored result in a later block needs a commit and a key that may write, and its own receipt can be lost in the same way.

**Fix.** The client asks each manager to sign the result that its committed state holds, and three such signatures form a receipt. That needs no commit, and can be
repeated. Until it succeeds, the command stays pending. A log grant is never accepted in this form, which could carry it into a later epoch. If two managers
respond without a signature, one of them is an honest manager of 0.4.0, and the outcome is `applied` without a receipt, as before.

**Test.** `TestAppliedCommandHasAReceiptAfterAllManagersHaveLostTheirs` was an expected failure before the fix. `TestManagersSignAStoredResult` uses real managers.
