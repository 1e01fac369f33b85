# TEST-3: a test read from an engine that had not yet paused

**Found by** CI, on an overloaded machine.

**How it showed.** `TestDockerOutputIsPendingWhileTheEngineIsSlow` got the container's output once, although it had sent SIGSTOP to the engine.

**Cause,** by reading. A signal is delivered asynchronously. Until the thread that receives SIGSTOP gets a processor, the engine's other threads serve requests.

**Fix.** `Engine.Signal` waits until every thread has stopped. The test is unchanged.

**Test.** The same test. The failure was seen once, and was not reproduced.

**Cost.** None.
