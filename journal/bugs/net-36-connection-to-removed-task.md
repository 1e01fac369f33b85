# NET-36: a connection to a task that is gone gets no reset

Found by an independent tester (a model).

**Symptom.** A task died during a link outage, so its FIN was lost. A later request on the old connection got no response in 30 s.

**Cause.** The router responded with an ICMP error, which an established connection ignores.

**Fix.** The router resets a TCP segment whose destination is in no worker's subnet, or in its own subnet with neither a task nor a route. The route alone does
not decide, because the agent restores a deleted route, and those connections must survive. A segment without a tag and without a tracked flow, as after a
reboot, is reset too.

**Rejected.** A reset by the sender when an endpoint leaves the directory would cut the connections of NET-35, and those to tasks of a large service. While the
task's machine is unreachable and still a member, the connection is left to TCP's timeouts, because the task may be running.

**Tests.** `TestConnectionToARemovedTaskIsReset`, `TestConnectionOutlastsTheRepairOfItsTasksLink` and `TestConnectionToTheResolverIsNotReset`.
