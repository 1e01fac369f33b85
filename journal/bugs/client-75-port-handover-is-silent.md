# CLIENT-75: a deploy does not report a published port that a worker holds

Found by an independent tester of the operator's tools (a model). After a container of Swarm had released a port, a deploy with that port exited with 0,
and the worker refused connections for 30 s. `node ls` then named a listener that did not exist.

**Cause.** A worker holds the port of a closed listener for `listenerHoldTime`, so that no service captures the traffic of a process that restarts.
It reported that only as its own problem, after 3 s and with its next heartbeat. A wait ends 1 s after the tasks run.

**Fix.** An agent sends each change of its unserved ports to the managers at once. They keep the lists in memory, and their response to the confirmation that ends a wait has
the entries of that service: an ingress port of any worker, and a host port of a worker with one of its tasks. The wait prints the port, the workers and the cause. The problem distinguishes a held port from one with a listener too.
On real workers, each of 10 deploys named a port that was taken on a worker without a task of the service, and two deploys and two updates with free ports printed nothing.

**Rejected by reading.**

- A read of the workers' problems after the wait would have to follow the 3 s, a heartbeat and a commit, which would delay every deploy that publishes a port. A worker also reports only its most severe problem, and only as text.
- The replies to the probes of `ConfirmTasks` come only from the workers that run a task of the service, whereas every worker serves an ingress port.

**Cost.** Two new fields of messages, and no feature level or round trip. A worker without such a port sends nothing. The list is the union of two managers' lists, so a faulty manager can add a false entry, but hide none.

**Limits.** A worker without a task of the service learns of the port with its next poll, within 0.5 s. If that is delayed beyond the 1 s of the wait, only `node ls` names it. The agent and the managers must be of this release.

**Tests.** `TestWaitWarnsOfPortsThatAWorkerDoesNotServe` and `TestClosedListenerOfTheEngineHoldsNoPort`. `port-handover-is-silent.sh` exits with 0.
