# TASK-54: five plain uses of a common volume stayed pending

Found by an independent tester of the volumes (a model).

| Trigger | Cause | Fix |
| --- | --- | --- |
| A scale-up after a global job | The job's empty volumes counted as copies | A claim that only jobs have taken over decides alone |
| A scale-up after another program has mounted the volume | It waited for its sibling, which had taken nothing over | The takeover records whether one deploy created both services |
| Two siblings are scaled up and down in turn | It waited for the writer of another copy | Services of one deploy wait only for the slot's copy |
| A rename beside a removed stack with the same host path | Both copies of the path counted | The service that also wrote the named volume precedes |
| A second backup job with the same host path | A job's claim was binding | It yields to other mounts |

**Tests.** `TestNewestCopyIsNotThatOfAGlobalJob`, `TestSharingServiceReturnsToItsVolume` and `TestSharingOfAHostPathYieldsToTheNamedVolume`.

**Two mistakes** in the first fix gave two writers. It compared the programs at the takeover, which a deploy can change; a second tester (a model) found
that (`TestTakeoverWithANewArgumentDelaysAScaleUp`). It also passed a job's marker on through later renames, as seed 90151 of the random histories showed.
