# TEST-3: a test of health checks could give two tasks one port

**Found by** a model that read the tests for dependence on random ports.

**How it showed.** It had not failed yet. With both ports set to one number, `TestHealthCheckDecidesReadinessAndFailure` times out on the process driver.

**Cause.** `findFreePort` listened on port 0 and closed the listener, so Linux could return the port again, or give it to an outgoing connection.
Two such calls in a row returned the same port in 17 of 100,000 trials.

**Fix.** `findFreePort` uses `bootstrap.ListenOnLoopback`, which reserves the port until the process exits. The assertions are unchanged.

**Test.** The same test.

**Cost.** None.
