# NET-10: task names and addresses fail on a large network

Found by an independent tester of the service networks (a model).

**Trigger.** A network has over 256 names.

**Effect.** Task names and task addresses do not work until the service's name is resolved.

**Cause.** The worker derives task names, PTR records and permitted addresses only from the names to which it has subscribed.

**Rejected designs.** Sending whole large networks makes every change reach every worker on them. Keys for task names and addresses in the directory add two writes
for each network to every change of a task, and need a feature level.

**Fix.** A worker already queries `task-ID` or an address under `in-addr.arpa` as a name. The manager now adds the proof of the service or host name that has the task.
The worker verifies it, and follows that name instead. The router records the destinations of dropped packets, and the agent queries those in the same way.

**Tests.** `TestProofOfATaskOwnerHasTheTask`, `TestTaskOwnerGoesOnlyToAWorkerThatNeedsIt`, `TestOnlyACurrentProofWithTheTaskReplacesItsSubscription` and
`TestPacketToAnUnknownTaskOfALargeNetworkSubscribesToItsOwner`.

**Cost and limits.** As with other names there, the first use needs a quorum. A first query took up to 0.5 s. A first connection by address took 1.2 s, because its
first packet is lost. The absence of a task has no proof, so a faulty manager, or one of release 0.3.0, hides it until the next poll. A worker on a large network runs `nft`
once more every 0.4 s.
