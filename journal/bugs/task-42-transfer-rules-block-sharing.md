# TASK-42: the rules of volume transfers blocked services that share a volume on purpose (open below level 5)

Found by an independent tester of the volumes (a model), in the unreleased fixes of LOSS-24, LOSS-25, LOSS-28 and LOSS-31. The tests are in
`internal/state/orchestrator/level4_volume_sharing_test.go`.

| Effect | Cause | Fix |
| --- | --- | --- |
| A constrained backup or job was separated from the database of its deploy | Writers were always placed first | The service that admits fewer workers goes first |
| A second database waited because of a common host path | Each mount was judged alone | Services that each write another volume are unrelated, and a slot with its own named volume is no rename |
| The host path of a removed service kept a database pending | Its program made the path binding | It yields to the slot's own named volume |
| One of two sharing services stayed pending after a job | The job's use counted as a takeover | It has a marker of its own, `TakeoverByJob` |
| One of two sharing services stayed pending after its rename | It waited for its sibling | It succeeds the removed service |
| A completed job made a rollback impossible | It counted as waiting for the volume | A service with only finished slots does not count |
| The fence of a lost worker ended early after a rename, or was missing after a change of scope | It used the current spec, and only shared mounts | It stores the task's stop time, for each writable mount |
| A backup drew a renamed database to the running one's copy | A slot on that worker did not wait | Only constraints or a writer's claim exempt it |
| A new writer moved the reader of a global service | That service's claims were not read | Any writer's claim prevents the move |
| A sibling on a shared volume never scaled up from 0 | It counted as replaced | The environments must be equal too |

**Cost.** A second service with the same program still needs a constraint or a move if a common host path is the only writable mount of either.

**Still open.** A new service waits for a move if a removed one with its image has written the same host path on a removed worker: it may be that
service renamed. `TestHostPathOnARemovedWorkerBlocksNoSecondDatabase` is expected to fail.
An attempt treated the two as unrelated if each writes another named volume. That test passed, but renames that also change a cache volume then started
empty, in seeds 294, 1219, 1284 and 1637 of the random histories. The commands are the same in both cases, so the wait stays.
No further record can help, because a named volume does not show whether it is a cache.

## From feature level 5

The input equals a rename, so no rule can know whether the old data is meant. With [volume objects](../volume-objects.md) nothing waits on a guess: rule 3 rejects the
command at once, and `volume` states the old name or a new one.

**Tests.** `TestHostPathOfARemovedWorkerWaitsOrGetsANewName`.
