# CLIENT-74: a deploy whose canary was ready failed if the old replicas crashed

Found by an independent tester (a model), in release 0.5.0.

**Trigger.** A fix is deployed with canaries while the earlier revision is in a crash loop.

**Effect.** The command exited with 6 after the progress timeout.

**Cause.** The wait needed all replicas to run.

**Fix.** It ends with a warning once all canaries run and await their promotion. Pending replicas still fail it, because the same deploy may have added them.

**Test.** `TestReadyCanariesEndAWaitAlthoughEarlierReplicasCrash`.

**Cost.** None.
