# HALT-35: catch-up paused for up to 30 s after a discarded response

Found by an independent tester of the operator's tools (a model), on real processes.

**How it showed.** One manager missed 5 to 8 updates of a 480 KB secret. The others were killed, and it started together with two of them.
The first commit took 15.8 s and 30.4 s in 2 of 26 runs. A salvage from a lagging and a restarted survivor was refused for about 30 s in 3 of 5 runs.

**Cause.** A build that logged each catch-up message paused in 2 of 6 runs, both in this way:

1. The manager sends its first request twice. It repeats a request after each change of the Sync streams, of which a start causes several.
2. The peer responds twice, because a stream change also clears its record of the last request.
3. Responses do not identify their request. The duplicate therefore ends the second request, without progress, and requests pause for 100 ms.
4. The response to the second request arrives in that pause, and is discarded as unexpected.
5. The manager sends the same request again. The peer assumes that its response is in transit at 32 KiB/s, and waits 15 s for each 480 KB.

The tester's guess that `feedQueuedBatch` drops a batch was wrong: no traced run dropped one.

**Fix.** A response that arrives while no request is open resumes the last one, unless that has already queued blocks. This also covers a duplicate with offers or
a chunk, and a response directly after a stream change. Each stream change or timeout allows one such response, up to four in a row.
A full queue accepts none. Nor does a response in several messages resume a request: its rest may be lost with its stream, and the peer repeats it without delay.

Serving and the protocol are unchanged, and so is the bound on what a faulty manager can fetch. Not built: request IDs, which change the protocol, and an immediate
first repetition, which [doubles the bytes on a slow link](../block-budgets.md).

**Elsewhere,** by reading: the backfill of events reads each response on the stream of its request, and the core's delay for a repeated block starts at 200 ms.

**Tests.** `TestResponseAfterADuplicateIsAccepted` and `TestResponseDirectlyAfterAStreamChangeIsAccepted` fail without the fix. The other tests in
`internal/replica/node/late_response_test.go` check its limits. With the fix, the tester's first script committed within 1.1 s in 40 of 40 runs. The salvage succeeded
at once in 10 of 10 runs. Without the fix, 1 of 10 took 25 s with two refusals, and another took 10 s.

**Cost.** For each stream change or timeout, a faulty peer can make a manager verify one more response, within that peer's share of the event loop.
