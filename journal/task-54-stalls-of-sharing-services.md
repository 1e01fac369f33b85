# TASK-54: five plain uses of a common volume stayed pending

Found by an independent tester of the volumes (a model).

| Trigger | Cause | Fix |
| --- | --- | --- |
| A scale-up after a global job | The job's empty volumes counted as copies | A claim that only jobs have taken over decides alone |
| A scale-up after another program has mounted the volume | It waited for its sibling, which had taken nothing over | The takeover records whether the program was the same |
| Two siblings are scaled up and down in turn | It waited for the writer of another copy | Services of one deploy wait only for the slot's copy |
| A rename beside a removed stack with the same host path | Both copies of the path counted | The service that also wrote the named volume precedes |
| A second backup job with the same host path | A job's claim was binding | It yields to other mounts |

**Tests.** `TestNewestCopyIsNotThatOfAGlobalJob`, `TestSharingServiceReturnsToItsVolume` and `TestSharingOfAHostPathYieldsToTheNamedVolume`.
