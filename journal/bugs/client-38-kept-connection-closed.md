# CLIENT-38: a client closed connections that it should have kept through a replacement

**Found by** one run of CI, through [a test on wall time](test-3-rebinding-on-wall-time.md).

**How it showed.** A client reconnected to a surviving manager, although [it should keep that connection](../../docs/internals/protocol.md). On a busy machine, 18 of 360
streams ended in the way that allows this. No command failed.

**Cause.** The first `EpochEnd` cancels the context of the other three streams. The link then marked them as ending on a new goroutine. The client's receive loop
could see the cancellation first, and its `Close` closed the connection.

**Fix.** `Close` itself checks whether the next epoch can use the connection. That covers workers too.

**Test.** `TestServeThatClosesItsStreamAtTheEndOfTheEpochKeepsTheConnection`. It failed 200 runs of 200 without the fix.

**Cost.** None.
