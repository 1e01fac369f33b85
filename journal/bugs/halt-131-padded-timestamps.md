# HALT-131: a faulty follower could pad an honest leader's blocks with timestamps

Found by an independent tester of consensus (a model). The second fix of [SEC-63](sec-63-expired-key-after-outage.md) caused it, so no release has it.

**How it showed.** The faulty follower signs one timestamp for each command of an expiring key, with clock 1 and 63 unused IDs. Such a command then cost 2.1 KB and one verification more.
After 12,000 commands a manager stored 14 to 16 MiB instead of 6 to 7. No command failed.

**Cause.** The leader kept the timestamp with the earliest clock, which the signer chooses, and it proposes as soon as it has any. Unused IDs look like an honest follower's backlog.

**Tried.** Commit b0a42019 only chose the timely timestamp with the fewest bytes for each command of the block. The tester's script still left 13 to 15 MiB, so it was reverted. The probable reason is that
a leader without link delays proposes before a second timestamp arrives. It must not wait for one, because the first signer may be honest and already times it.

**Fix.** A timestamp signs the Merkle root of its IDs. The leader replaces those that its block does not need by at most six hashes for each needed one. Among the timely timestamps, it takes the one that covers the most
commands of the block. A padded timestamp now adds under 320 bytes, against about 110 for an honest one with a single ID, and only if no better one has arrived.

**Tests.** `TestPaddedTimestampsDoNotEnlargeABlock`, `TestLeaderOmitsTheUnusedIDsOfItsOnlyTimestamp`, `TestTimestampStaysValidWithAnySubsetOfItsIDs`, `TestChangedTimestampIsRejected` and a planted bug.
The tester's script was not kept, and so was not run again.

**Cost.** Signing or verifying a timestamp of 64 IDs takes 127 more hashes. `CommandTimestamp` has three new fields, at feature level 6.
