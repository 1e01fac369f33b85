# TEST-27: the example's server closed an accepted connection without a response

**Found by** a model that examined one failure of `TestExampleStackFailsNoRequestThroughUpdatesAndFaults`, at a load average above 200.

**How it showed.** One request ended in EOF. The log of that run is lost, so the link to this cause is inferred.

**Cause.** `examples/counter` stopped with `http.Server.Shutdown`, which closes an accepted connection without a response if its request arrives after the call.
That needs a client that pauses for longer than the stop delay of 2 s between its connection and its request. The test's process paused for up to 2.7 s under such load.

**Fix.** The example closes its listener, and waits until every accepted connection has had its response.

**Test.** `TestRequestAfterTheStopSignalOnAnAcceptedConnectionGetsItsResponse`, on virtual time. With `Shutdown`, the response is empty.
