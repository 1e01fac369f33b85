# TASK-204: a superseded canary was left behind

Found by an independent tester of recorded histories (a model), in release 0.5.0.

**Trigger.** An update supersedes one with canaries while another replica is unready, or during the rollback of an abort.

**Effect.** More slots than the number of canaries ran unpromoted specs.

**Cause.** The rollout took any unready slot that was not of the oldest revision, and preferred the slots that a rollback had just restored.

**Fix.** At level 6, `listSupersededRevisions` gives the order in which slots become canaries, both for unready slots and for ready ones. Revisions with the tasks of the baseline come last.

**Test.** `TestUpdateTakesTheSupersededCanaryBeforeAnUnreadySlot` and `TestUpdateTakesTheCanariesThatAnUnfinishedAbortHasLeft`.

**Cost.** A ready canary is replaced although another replica is unready. An update that follows an abort with fewer canaries than that has left still keeps the others until its promotion.
