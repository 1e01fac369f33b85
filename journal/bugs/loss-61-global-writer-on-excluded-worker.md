# LOSS-61: a global task wrote a shared volume beside a task on an excluded worker

**Found by** an independent tester of the core (a model). 0.3.0 has it too.

**How it showed.** A global service with one admitted worker got a constraint for another. Both workers wrote its shared volume until the old task had stopped, if:

| Trigger | Cause | Fix, from level 4 |
| --- | --- | --- |
| The service was removed and created again | Every task with a global service's name counted as a sibling | A task of an earlier service on an excluded worker does not |
| An update was in progress | The old task and its successor counted as several writers, which share the volume on purpose | Tasks on one worker count as one writer. A forced removal now fences them too |

**Test.** `TestGlobalTaskWaitsForEveryWriterOnAnExcludedWorker` fails in both cases without the fix.

**A mistake** in the first fix made a service on all workers wait for a down worker that its new constraints exclude. An independent tester of the volumes (a model)
found that. A slot that has written beside that task now does not wait: `TestRecreatedGlobalServiceDoesNotWaitForATaskBesideWhichItHasWritten`.
