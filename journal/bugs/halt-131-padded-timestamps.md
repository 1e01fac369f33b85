# HALT-131: a faulty follower can pad an honest leader's blocks with timestamps (open)

Found by an independent tester of consensus (a model). The second fix of [SEC-63](sec-63-expired-key-after-outage.md) caused it.

**How it shows.** The faulty follower signs one timestamp for each command of an expiring key, with clock 1 and 63 unused IDs. Such a command then costs 2.1 KB and one verification more.
After 12,000 commands a manager stored 14 to 16 MiB instead of 6 to 7. No command failed.

**Cause.** The leader keeps the timestamp with the earliest clock, which the signer chooses, and it proposes as soon as it has any. Unused IDs look like an honest follower's backlog.

**Tried.** Commit b0a42019 chose the timely timestamp with the fewest bytes for each command of the block. That passed a test like the one below, but the tester's script still left 13 to 15 MiB
in three runs, against 13 and 15 without the change and 9 without padding, so it was reverted. The probable reason is that a leader without link delays proposes before a second timestamp arrives.
It was not measured with delays. A complete fix needs a timestamp whose unused IDs the leader can omit, such as a signed Merkle root.

**Test.** `TestPaddedTimestampsDoNotEnlargeABlock` is expected to fail.
