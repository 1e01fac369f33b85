# NET-122: above 64 replicas, a task that DNS had just returned became unreachable

**Found by** an independent tester of the networks' limits (a model).

**How it showed.** A client kept the response for `tasks.web` for 0.9 s, within its TTL. When the service grew from 64 to 72 replicas, about 20 of its requests to healthy tasks timed out.

**Cause.** A task that left the worker's subset lost its permission in the router in the same write as its name.

**Fix.** Such a task stays reachable for 4 s, with its tag and number. No name or balancer leads to it meanwhile.

**Test.** `TestTaskThatLeavesTheSubsetStaysReachableForCachedResponses`. The tester's script then had no failure in 1,937 requests (one run).

**Cost.** A worker cannot tell such a task from one of a large service that has exited. If another task gets that address within 4 s, the worker refuses new connections to it until they have passed.
A client that keeps an address beyond its TTL can still lose the task.
