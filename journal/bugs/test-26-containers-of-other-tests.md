# TEST-26: a test used another test's container, or one that had just been removed

**Found by** a model, in two runs of stage 3 on a busy machine.

**How it showed.** `TestWorkersOnOneEngineShareNetworksAndLeaveNothingBehind` panicked because its container's network namespace did not exist.
`TestWorkerWhoseEngineHasStoppedLosesItsTasksAndGetsNoNewOnes` panicked with "No such container". Each panic ended all tests of its job.

**Cause.** `listContainerNetworks` selected containers by the service's name alone, and two tests on the shared engine have a service `server`. They collide only
if the recorded durations put them into one job, and then did so in the second of two repetitions. The function also inspected each listed container, which the agent may have removed since.

**Fix.** On the shared engine, `getContainerNetwork` also selects by the label of the test's images. A container that has exited since the listing is omitted.
A development cluster's warnings now go to the test's log.

**Test.** `TestFixturesOnTheSharedEngineFindTheirOwnContainers`. The removal between two requests has no test of its own.
