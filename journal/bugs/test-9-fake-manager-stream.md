# TEST-9: a fake manager could relay a log before it had stored its stream

Found by CI, once. The tests of the package `client` panicked with a nil pointer.

**Cause.** Only the goroutine that sends readiness stored the stream. A relayed request that arrived before that goroutine's first turn found none.

**Fix.** The fake stores the stream before it receives a request.

**Test.** With that goroutine delayed by hand, the tests in `client/logs_delay_test.go` panicked before the fix, and passed after it.

**Cost.** None.
