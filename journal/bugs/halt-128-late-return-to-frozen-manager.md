# HALT-128: an agent that started while a manager was frozen returned to it up to 40 s late

A cost of the first fix of [HALT-80](halt-80-dial-storm.md), which its authors (models) stated.

**How it showed.** Until then the worker had only three managers, so a second fault cost it its lease. This affected only an agent without tasks.

**Cause.** A handshake that timed out counted as the manager's overload, and a new worker then backed off for 4 to 40 s.

**Fix.** An overloaded manager closes the connections that it cannot serve, and a frozen one closes none. Only a closed connection begins the long backoff. Timeouts lead to at most 10 s, or 6 s with concentrators.

**Test.** `TestOnlyWorkersOfAnOverloadedServerBackOffBeyondTenSeconds`, in its case of a frozen server. It replaces the test that was expected to fail, whose error did not say that the handshake had timed out, as the transport's does.
