# CLIENT-6: waits miscounted completed replicas

Found by an independent tester of the clients (a model). A scale exited with 0 for a replica that never ran, and a service with 11 completed replicas
gave exit code 6.

**Cause.** The wait counted from the task list, which has only the 10 newest exits, keeps those of removed slots, and gives all global tasks one slot.

**Fix.** It uses the certified `completed_tasks`. Feature level 1 has no such count and keeps the list, without the pending replicas.

**Test.** `TestWaitCountsTheCompletionsOfTheCurrentReplicas`.
