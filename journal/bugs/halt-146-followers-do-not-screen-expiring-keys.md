# HALT-146: followers did not screen a panicking command of a key with an expiry

Found by an independent tester of the core (a model), on a build with an injected panic. The second fix of [SEC-63](sec-63-expired-key-after-outage.md) caused it, so no release has it.

**How it showed.** Each such command caused 4 to 9 complaints about honest leaders. Without the expiry, only the first did.

**Cause.** A follower screens what a leader would select, and that selection omits a command without a peer's timestamp. Only leaders receive timestamps, so a follower never quarantined the command, and timed the leader for it.

**Fix.** A follower's selection needs no timestamps. With the tester's script, only the first of eight such commands then caused complaints.

**Test.** `TestFollowerScreensACommandOfAnExpiringKey`.

**Cost.** None was measured. A follower screens only after a panic.
