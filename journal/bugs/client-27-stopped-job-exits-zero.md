# CLIENT-27: a job that was stopped before it completed exited with 0

Found by an independent tester of clients' request histories (a model). The receipt of a job's creation was late, another command scaled the job to 0
meanwhile, and the command printed `0/0 complete`.

**Cause.** The wait took the requested replica count from its first read.

**Fix.** From feature level 4, the result of a deploy has that count, and the command line and the gateway use it. The wait of `service scale` takes it
from its arguments.

**Test.** `TestJobFailsIfItIsScaledDownBeforeItsFirstStatus`, `TestScaleOfAJobFailsIfItIsScaledDownBeforeItsFirstStatus`.
