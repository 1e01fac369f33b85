# NET-28: an update loses the responses to accepted UDP requests (open)

Found by an independent tester of the containers (a model).

**Trigger.** A task stops being a target while it works on a UDP request.

**Effect.** Its response is dropped: 11 of 768 in a start-first update, with responses that take 150 ms.

**Cause.** The router deletes the task's UDP flows, so that the clients' next datagrams go to another task. The response needs the deleted translation.

**Not fixed yet.** A later deletion was rejected: a client that keeps its socket would lose as many responses then, or lose its requests to the stopped task. A fix needs a
second translation for the responses of the old task.

**Test.** `TestStoppingTaskCanRespondToAnAcceptedDatagram` is expected to fail.
