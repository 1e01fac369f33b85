# TASK-19: a blocked mount blocked the whole worker

**Found by:** an independent tester of containers (a model).

**How it showed:** With one container whose volume plugin did not respond, a restarted agent never connected. With eight, no other task could be
created.

**Cause:** Adoption inspected the containers in turn, and the engine locks one that is starting. Blocked requests kept their slots in the limits on
creations, starts and removals.

**Fix:** Adoption inspects all containers at once for at most 5 s, and leaves the rest to each task's own goroutine. Such a task is not healthy until
the engine says that it runs. A request gives up its slot after 5 s.

**Test:** `TestBlockedContainerDoesNotBlockTheAdoptionOfOthers`, `TestBlockedCreationsDoNotBlockAnother` and `TestBlockedStartsDoNotBlockAnother`.

**Cost and limits:** A slow engine can get more concurrent requests than before: 8 more creations and 16 more starts every 5 s.
