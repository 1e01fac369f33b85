# NET-28: an update loses the responses to accepted UDP requests

Found by an independent tester of the containers (a model).

**Trigger.** A task stops being a target while it works on a UDP request.

**Effect.** Its response is dropped: 11 of 768 in a start-first update, with responses that take 150 ms.

**Cause.** The router deletes the task's UDP flows, so that the clients' next datagrams go to another task. The response needs the deleted translation.

**Fix.** Right after the deletion, the router adds the flow again with its original direction in an unused conntrack zone. Responses still match it, and the client's next
datagram starts a new flow. A later deletion was rejected: a client that keeps its socket would lose as many responses then.

The router also deleted the flows that a stopping task had opened itself, and those of its host ports. Those now stay until it exits.

**Tests.** `TestStoppingTaskCanRespondToAnAcceptedDatagram` and `TestStoppingTaskKeepsItsFlowsUntilItExits`. Two start-first updates lost 21 of 1,600 responses before
the fix, and none after it.

**Cost and limits.** One more netlink request for each moved flow. A response that arrives between the two requests is lost. A kernel without `CONFIG_NF_CONNTRACK_ZONES`
refuses the second request, which the agent logs.
