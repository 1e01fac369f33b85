# HALT-133: saturated concentrators cost a large fleet its leases (open)

Found by the lab on [separate machines](../slow-machines.md#service-networks-at-100000-workers).

**Symptom.** With 100,000 workers, service networks and 16 slow cores for the concentrators of each manager, the effect p50 was 5 to 13 s, and 3 to 6% of the commands were refused, in three of three runs.
One of those had not converged when its time limit ended it, and one task moved there after an exit that no fault explains. That exit was not investigated. Release 0.5.0 had a p50 of 5 s on the same machines, and did not converge
either. On faster machines of the same size, the p99 was 475 ms. The manual recommends 30 to 50 cores for that fleet, which was not tried.

**Cause.** Heartbeats alone leave those machines a third of their time. The start of all tasks takes the rest, and their network then drops packets. Workers leave their connections after 3.5 s of silence, and
their handshakes add to the load. Thousands fall back to the managers, one of which is then saturated by handshakes, streams and collections. Beside a silent manager, commits pause for 5 s, leases expire, and
the reads of the whole fleet take another 25 s.

**What failed.** Dropping polls before the machine runs out of idle time (4375c349, removed because it made endpoints late in smaller fleets) cut the building of proofs from 11% of a concentrator's profile to 2%, and did not end it. Neither did omitting the
fallbacks and the overlapping handshakes while three other managers respond (2921a079, reverted). Each had one run.

**Left to try.** A manager with live trunks could give direct handshakes one processor instead of three eighths. A worker could wait longer for a silent concentrator while all four are late. A read
could omit the assignment that the worker already has, which would shorten the recovery.

**Test.** None. It needs a large fleet.
