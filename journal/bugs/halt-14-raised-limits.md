# HALT-14: raised limits sheltered a slow leader (partly fixed)

**Found** in the runs of [certified round trips](../certified-round-trips.md), and listed by an independent reviewer (a model).

**How it showed.** After several honest leaders were deposed, the limits stood at 4 s, and a manager that was slow on purpose led for whole terms.

**Cause.** The count of failed terms had no cap, and fell by only one in each full term. The raised limits applied to a leader that was late with every block
just as to one that stalled once.

**Fix.**

- The count stops at 5, where both limits have reached 4 s. One full term within the ordinary limits ends the backoff.
- Whatever the limits, a follower complains once a term has lasted 2 s and has been overdue for half of it. If the last term of another manager was as slow,
  the load or the network is the likelier cause, and the rule does not apply. A leader's own slow term does not excuse its next one.
- A faulty manager could still raise its own limits to 4 s by seconding false alarms. For a leader, consecutive failed terms that ended with only its
  complaint and one other now count as one. Its own deposition ends that series, so under real load an honest leader loses at most one more term.

I did not lower the 4 s, because a slow link needs them for a large block. In the test of managers that all stall, the three profiles had 15, 26 and 27 terms
before, and have 15, 27 and 31, where the limit is 39.

**Tests.** `backoff_test.go` in `internal/consensus/leadership`. This was not tried on real processes.

**What remains.** Under raised limits, a leader can still stall, or be overdue for just under half of one term. A faulty manager can still second a false alarm,
and so get an honest leader deposed at 0.1% loss, with large commands, or with a full pool quota.

**Cost.** Stalls that recur less often than once in a term depose a few more leaders.

**Why the depositions stay.** Two complaints must end a view, or a leader could starve two followers. So each false alarm lets the faulty manager depose the
leader, and only a longer timeout avoids those: see [TEST-5](test-5-stalls-depose-leaders.md).

**Expected failure.** `TestOneRetransmissionCausesNoComplaint` shows such a false alarm.
