# NET-1: an automatic rollback took the ingress port of another service

Found by an independent tester of access (a model). One team's update dropped port 8080, a second team published it, and the update rolled back. The
first team got all 40 requests.

**Cause.** Only the current spec reserved ports, and an automatic rollback skipped the checks of a manual one.

**Fix.** From feature level 4, a service reserves the ports of every spec that it may run without a further command (`store/port_reservations.go`).
They count towards the cluster's quota. An automatic rollback also makes the checks of a manual one, and pauses with the reason if an update from
before the raise has lost its port.

**Test.** `TestPortStaysReservedWhileARollbackCanRestoreIt` and `TestAutomaticRollbackPausesIfItsPortWasTakenAtLevel3`.
`TestIngressPortBelongsToOneService` pinned the early release, and now lets the update finish first.

**Cost.** Moving a port between two services takes two deploys, because the first update must succeed before the port is free.
