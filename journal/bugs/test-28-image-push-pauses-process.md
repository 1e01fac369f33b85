# TEST-28: the push of a large image paused all tests of its process

**Found by** a model, in a run of stage 3 at a load average of about 300 on 32 cores, after the fix of [TEST-25](test-25-shared-file-system.md).

**How it showed.** In `internal/e2e/containers`, `join-token create` was refused by a cluster that had just started. In another job, an engine's TLS handshake with the
test's registry timed out after 10 s. The managers and the registries run in the test's process, which holds eight tests at once.

**Cause.** Each test with PostgreSQL built its image in one growing buffer, and the registry collected the upload in two more. Under the race detector, one push allocated 1,237 MiB.
The copy of such a buffer cannot be preempted, so a garbage collection stops all other goroutines until it ends. In a test that only pushed that image and collected
garbage every 300 ms, a timer was 0.7, 1.7 and 4.3 s late in three pushes, and 22 ms late without one. That the two failures fell into such pauses is inferred.

**Fix.** `BuildImage` streams its archive, the registry keeps its blobs in files, and `PushImage` writes the layers there instead of uploading them. Pulls are unchanged.

**Test.** `TestPushOfAnImageBuffersNoLayer`.

**Effect.** The largest process of the package fell from 7.0 to 1.7 GiB of memory, and its longest pause from 2.7 to 1.8 s, in one run each at a load average of 250 to 300.

**What remains.** In that later run, one test still lost its quorum without a long pause. Its managers share their process's CPU time with seven other
clusters under the race detector, so these tests need the idle machine that stage 3 assumes.
