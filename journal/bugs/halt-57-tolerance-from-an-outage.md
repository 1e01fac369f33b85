# HALT-57: a faulty manager raised its own tolerance during another's restart

Found by a reviewer of the code (a model), before any release had [the tolerance](../leader-tolerance.md).

**Trigger.** The faulty manager delays two probes by 500 ms, which lengthens the timeouts of honest leaders. While an honest follower is down for about 4 s, it withholds its votes until two commits have timed out.

**Effect.** In its next term it could stall once for 2.2 s instead of 129 ms. This was shown on one policy, and not in a cluster.

**Cause.** An expired timeout counted as a delay of the honest leader, although the faulty manager had chosen both its length and its expiry.

**Fix.** The timeout of a commit raises no tolerance while a manager is unavailable. Otherwise three honest managers commit without the faulty one.

**Test.** `TestCommitTimeoutsDuringAnOutageGiveTheFaultyManagerNoTolerance` in `internal/consensus/leadership`.

**Cost.** While a manager is absent or claims to be, late commits raise the limits only through late blocks, probes and syncs, and through the doubling after a view without a commit.

**What remains.** A view whose blocks [mark](../absent-manager.md) a manager that has returned can still time out and count. One such event raises no limit on stalls, so that takes two restarts within a minute.
