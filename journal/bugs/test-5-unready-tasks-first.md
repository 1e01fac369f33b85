# TEST-5: the check of "unready tasks first" had been loosened

Found by an independent reviewer (a model). With the earlier rule, the history with seed 8694 stopped a ready task while one that had failed its
health check stayed assigned.

**Cause.** A batch keeps a container that serves until its successor has a worker. Nothing stopped it when it ceased to serve.

**Fix.** The earlier rule is restored. From feature level 4, such a container is stopped as soon as it fails its health check.

**Test.** `TestRolloutStopsAFailingPredecessorBeforeAReadyTask`, which includes that seed.

**Cost.** None.
