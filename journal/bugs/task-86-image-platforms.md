# TASK-86: placement ignores an image's platforms

Found by an independent tester (a model), in release 0.4.0.

**How it showed.** In a fleet with two architectures, tasks went to workers that could not pull their image, and `node.platform.arch` was rejected.

**Cause.** The state knew neither a worker's architecture nor an image's.

**Fix.** At feature level 5 the agent states its architecture, and the client records the image's builds. They are in the placement, and not in the task spec, so that the first
deploy after an upgrade restarts no task. They name their digest, so that an edit of the image through the API cannot leave a wrong list in effect. They become negated
constraints, which need no new kind of filter, and admit a worker whose agent has stated nothing. The first version
stated the architecture only in the worker's condition, and a deploy right after a join overtook that. The join now states it too.

**Tests.** `TestPlacementHonorsArchitectures` and `TestPlatformsOfAnImageAreRecorded`.

**A gap in the fix.** A second tester upgraded a cluster from 0.4.0, and its workers never got an architecture: the state machine's copy of a condition dropped the field.
New clusters hid that, because the join states it too. The managers also repeated those conditions in every report, which has room for 16.
`TestCopyOfAConditionKeepsEveryField` now covers later fields as well.
