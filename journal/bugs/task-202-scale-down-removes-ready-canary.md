# TASK-202: a scale-down removed the only ready task, which was a canary

Found by an independent tester of orchestration (a model), in release 0.5.0.

**Trigger.** The earlier revision crashes, the canary is ready, and the service is scaled from 2 to 1.

**Effect.** The canary stopped, and the slot in the crash loop stayed.

**Cause.** `selectCanaryStageRemoval` put the limit of canaries before readiness.

**Fix.** At level 6, unready slots always go first.

**Test.** `TestScaleDownKeepsTheOnlyReadyTaskAlthoughItIsACanary`.

**Cost.** All remaining replicas can be canaries.
