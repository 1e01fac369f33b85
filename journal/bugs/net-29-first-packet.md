# NET-29: a new task could lose its first packets

Found by a developer (a model), when a new test's DNS query timed out.

**Symptom.** On a busy machine, 18 of 54 network namespaces lost a query that they sent right after the router had connected them. A container's command starts a little
later, and so meets this less often.

**Cause.** The task's end of the veth pair is set up without a carrier. It drops packets until a background thread of the kernel has handled the carrier of the router's end.

**Fix.** The router waits, for at most 5 s, until the interface is operational. None of 900 queries was lost then.

**Test.** `TestFirstPacketOfANewTaskIsNotDropped`.
