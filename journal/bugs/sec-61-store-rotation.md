# SEC-61: a worker that changed its store key added unbounded state

Found by an independent tester with a faulty worker (a model), in release 0.5.0.

**Trigger.** In a cluster that was once restored, a faulty worker reports invented markers up to the limit, takes a new store key, and repeats that.

**Effect.** Each manager grew by 2 GiB in a minute.

**Cause.** The limits of an inventory applied to each store, and any worker can make a store.

**Fix.** At level 6 the worker's record holds the bytes that all its stores have reported, during a restore and after it. The one active copy that may exceed an
instance's limit is also one for each worker. The tester's script now ends with 262,144 instances and 240 MiB.

**Test.** `TestInventoryLimitAppliesToAllStoresOfAWorker`.

**What remains.** `node rm` does not drop what only that worker has reported; `volume rm` does. The lost instances of an honest worker are what keeps a later deploy
from starting empty, and the cluster cannot tell the two workers apart.
