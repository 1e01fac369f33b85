# NET-35: an update truncates a finished response

Found by an independent tester (a model).

**Symptom.** A slow client got 10,103 of 40,000 bytes, and then a reset, after the server had closed its socket and exited.

**Cause.** The router removed a task's elements at its exit, and then dropped what the closed sockets still sent. The namespace itself was not lost: a closed
socket holds it until its data is acknowledged.

**Options.** A bind mount of the namespace with a list of draining tasks in the agent needs polling, a timeout, and adoption after a restart. The kernel already has
that state: the link and its route exist exactly as long as the namespace.

**Fix.** The router forwards established TCP from any task link that has the route to the source address, and skips the tag for the acknowledgments. This covers
clients, servers, published ports and outbound connections, and needs no agent. An outbound connection of a task that has become internal is reset, so that it
cannot resume after the exit. Before a worker removes its router, it waits up to 5 s for such links.

**Test.** `TestExitedTaskDeliversItsUnsentData`.

**Limits.** A new task with the same address replaces the link. Workers take their 1,021 addresses in turn.

**A fault of that test.** It failed once under the race detector, because the task's link was already gone. It had set a write deadline of 200 ms, and then allocated 64 MiB. If the
deadline expired first, the socket had no unsent data to hold the namespace. A deadline that had already expired reproduced the same failure in 7 of 32 cases. The test now writes
until the kernel reports unsent data.

Repeating it showed a second fault, in 2 of 4 processes: the link outlasted the connection by over a minute. The tests' helper entered a namespace on a locked thread, and relied on that
thread's end. The Go runtime parks the main thread instead of ending it, which keeps the namespace. The helper now uses package `namespace`, which returns the thread.
