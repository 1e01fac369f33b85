# SEC-17: a paused update named a service outside the reader's prefix

Found by an independent tester of the operator's tools (a model).

**Trigger.** An update removes a volume and fails, while a service outside the key's prefix has taken the volume over.

**Effect.** `service ls` and `events` showed that service's name to the key.

**Cause.** The rollout's message copied the conflict, and only the rejections of commands were redacted. Conflicts of ports had the same path.

**Fix.** The message says "another service", as do those of tasks that wait for a volume.

**Cost.** An administrator sees the name only in the rejection of a manual rollback.

**Tests.** `TestFailedUpdateDoesNotRollBackAVolumeTransfer` and `TestAutomaticRollbackPausesIfItsPortWasTakenAtLevel3`.
