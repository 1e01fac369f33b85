# TEST-16: the lab's final read never succeeded beside a colluding client

Found by a developer (a model).

**Trigger.** A Byzantine strategy with a colluding client has no duration, so it continues through the final checks.

**Effect.** The run failed after two minutes without a final state.

**Cause.** The final state is several reads, which were repeated until the cluster's count of commands stayed constant. The colluding client's rejected commands raise that count.

**Fix.** The services, secrets and drained workers are read before and after the tasks, and must be equal. That also works on separate machines, where nothing tells the faulty manager that the run has ended.

**Test.** `TestSyntheticWorkersConvergeBesideAColludingClient`.
