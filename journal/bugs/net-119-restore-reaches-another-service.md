# NET-119: a task got the connections and the networks of an omitted task with the same address

Found by running the first script of [NET-3](net-3-outdated-endpoints.md) again. The script passed on release 0.5.0, and failed from 4e1e3d8b on, which holds the stop signal for NET-43.

**Trigger.** The managers assign an address that a running task of the worker still has. That happens after a restore, whose state lacks the tasks since the backup.

**Effect.** Requests for one service from a worker that had not moved to the restored cluster were answered by a task of another tenant's service.

**Cause.** The router tells local tasks apart by their addresses, and has a task from `Prepare` on. With two tasks at one address, it accepted the tag and the number of the earlier one, and delivered
the packets to the interface of the later one. By the code, the earlier task also had the later one's networks while that was prepared. The hold only lengthened the overlap: the script's new tasks start after 4 and 6 s, when the
earlier ones had exited on 0.5.0. By the code, a longer `stop_delay` or a slow exit has the same effect there.

**Fix.** The agent gives a task to the driver only when no omitted task has its address, as it already waited for GPUs and volumes. The omitted task does not wait for that successor's preparation. No feature level is needed.

**Cost.** Such a task starts after the other one's exit, and pulls its image only then.

**Tests.** `TestTaskIsNotPreparedWhileAnOmittedTaskHasItsAddress`, whose four cases fail without the fix, and `TestRecordOfAnAttachedTaskHasItsAddress`.
