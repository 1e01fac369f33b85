# NET-121: a stop hold ended while a busy worker still had UDP flows to the task

**Found by** an independent tester of the networks' limits (a model).

**How it showed.** Four tasks sent 1,500 UDP requests a second to a virtual address, each from a new socket. In a start-first update of the server, 517 requests timed out.

**Cause.** The sender's resolver confirmed the removal once the table was written. The tracked flows to the task were deleted afterwards, about 7,500 a second, and a datagram that reuses a port follows its flow.

**Fix.** An address counts as in use until its flows are deleted. The deletion also keeps its two netlink sockets, instead of opening two for each flow.

**Test.** `TestEndpointIsInUseUntilItsFlowsAreDeleted`. The tester's script then had 0 failures in 80,226 requests (one run). `TestStopIsHeldUntilAnIdleSenderHasLearnedOfIt` now runs the deletion, as the router does.

**Cost.** A removal makes each sender write its records once more. In that script, the old task exited after 3.5 s instead of 2.5 s. The hold still ends after 10 s.
