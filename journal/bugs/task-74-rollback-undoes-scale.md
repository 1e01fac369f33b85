# TASK-74: a rollback undid an acknowledged scale

**Found by** an independent tester of the clients' record (a model). 0.3.0 has it too.

**How it showed.** An update raised a service from 2 to 5 replicas, `service scale web=5` exited with 0, and the automatic rollback returned to 2.

**Cause.** `ScaleService` cleared `FallbackReplicas` only if the count changed.

**Fix.** From level 4, every scale clears it. `DeployService` keeps its condition: a deploy with the same count is how an update is retried or corrected, and
the state cannot tell it from `service update --replicas` with that count.

**Test.** `TestRollbackKeepsAScaleToTheCountOfItsUpdate` fails without the fix, and the tester's script passes with it.

**Cost.** An autoscaler that repeats the current count during an update keeps that count through the rollback.
