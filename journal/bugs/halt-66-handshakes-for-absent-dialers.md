# HALT-66: an overloaded concentrator computed handshakes for workers that had left

Found by a developer (a model), in the logs of a run with 19,600 agents on separate machines, where thousands of handshakes ended after 3.5 s without data.

**Trigger.** Workers arrive faster than a concentrator serves them, for more than 3.5 s.

**Effect.** In virtual time, 190 of 198 handshakes were for dialers that had closed their connections. No worker connected once the queue was full.

**Cause.** A worker leaves a silent concentrator after 3.5 s, and a connection could wait 4 s for its slot, and 4 s more for its turn. The queue is served in order, so under overload
every served connection had waited too long. On a manager, the two waits together also exceeded the dialer's 5 s.

**Fix.** Both waits count from the arrival, and end after 4 s, or 3 s at a concentrator. The wait for a slot has three quarters of that. The same test then wastes no handshake, and connects 26 workers instead of 8.

**Test.** `TestOverloadedConcentratorServesOnlyWorkersThatStillWait`.
