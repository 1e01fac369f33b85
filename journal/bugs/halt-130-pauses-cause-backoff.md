# HALT-130: a manager that was paused repeatedly backed off on an empty network

Found by an independent tester of consensus (a model). The fix of [HALT-17](halt-17-slow-and-lossy-links.md) caused it, so no release has it.

**How it showed.** A manager that was stopped six times for 0.8 s, 30 ms apart, backed off in 7 of 7 rounds. With a faulty manager's forged echoes, a healthy peer did too in 3 of 5.
Managers that lacked CPU time also backed off, which delays each command by up to 2 s.

**Cause.** An echo omitted the time for which the peer had held a ping, but not the time for which a ping lay unread in the socket of either process.

**Fix.** A late ping timer shows a pause. A ping that is read while the timer is overdue, or within one ping interval after a pause, counts as having arrived when the timer was due.
That shortens the manager's own echo and the one that it returns, so a paused manager is no second witness beside a faulty one.

**Test.** `TestPausesOfAManagerDoNotCountAsQueues`. The tester's script showed no backoff in 3 rounds with forged echoes and 3 without. The earlier build, run beside it, backed off in 1 of 3.
Machines that lack CPU time were not tried again. The fix covers them only as far as their ping timer is as late as their reads.

**Cost.** A long execution also delays the timer, and then hides that much of a real queue. A faulty manager and one link that really has a long queue still start a backoff, as designed.
