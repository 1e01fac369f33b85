# NET-100: a new member of a shared network could not resolve its guests

Found by an independent tester of the workers' traffic (a model).

**Symptom.** With a round trip of 200 ms to the managers, 9 of 10 jobs failed to resolve a guest at their start.

**Cause.** The task waited for the copy of its network. Only that copy shows that there are guests, so their scope took a second poll. The marker `/internal` of a large network did too.

**Fix.** The wait of [NET-92](net-92-task-starts-without-tunnel.md) derives what a task needs from the same functions as the subscriptions, and evaluates them again after each update.

**Test.** `TestTaskWaitsForItsTunnelItsNetworkAndTheGuests`.

**Cost.** A worker's first member of a large network starts one round trip later.
