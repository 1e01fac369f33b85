# CLIENT-75: a deploy does not report a published port that a worker holds (open)

Found by an independent tester of the operator's tools (a model). After a container of Swarm had released a port, a deploy with that port exited with 0,
and the worker refused connections for 30 s. `node ls` then named a listener that did not exist.

**Cause.** A worker holds the port of a closed listener for `listenerHoldTime`, so that no service captures the traffic of a process that restarts.
It reports that as its own problem, after 3 s and with its next heartbeat. A wait ends 1 s after the tasks run.

**Partial fix.** The problem distinguishes a held port from one with a listener, and the guide for Swarm states the delay.

**Open.** The wait still prints no warning. A reliable one needs the unserved ports in the status of the service. Two shorter ways were rejected by reading:

- A read of the workers' problems after the wait would have to follow the 3 s, a heartbeat and a commit, which would delay every deploy that publishes a port. A worker also reports only its most severe problem, and only as text.
- The probes of `ConfirmTasks` could return the unserved ports without a delay. They reach only the workers that run a task of the service, whereas every worker serves an ingress port.

**Test.** `TestClosedListenerOfTheEngineHoldsNoPort` checks the two messages. `scripts/reproduce CLIENT-75` runs `port-handover-is-silent.sh`, which is expected to fail.
