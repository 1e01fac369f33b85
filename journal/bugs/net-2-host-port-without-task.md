# NET-2: an ingress port captured the host port of a service without a task

Found by an independent tester of networks (a model). During a restart delay, another service could publish the same port as an ingress port, and then
received all connections.

**Cause.** The check read assigned tasks, and not specs.

**Fix.** The [reservations of NET-1](net-1-rollback-takes-port.md) include host ports, whether the service is restarting, pending or scaled to 0.

**Test.** `TestHostPortOfAServiceWithoutTasksIsReserved`.

**Cost.** A service with 0 replicas keeps its host ports from becoming ingress ports until it is removed.
