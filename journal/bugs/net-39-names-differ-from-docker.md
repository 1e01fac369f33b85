# NET-39: names resolve differently than in Docker, and the engine shows no traffic (partly fixed)

Found by an independent tester (a model).

**Symptom.** `SERVICE.NETWORK` did not resolve, nor did a name whose server sends over 512 bytes to a query without EDNS.

**Cause.** The first form was not implemented. The resolver read only as many bytes as the query allowed.

**Fix.** Each name also resolves with one of the client's networks as its suffix. Upstream responses of any size are passed on without truncation, since such a
server may have no TCP. An agent used to adopt the running resolver of an earlier release until the next reboot. It now replaces it, and copies its sockets with
`pidfd_getfd`, so that no query finds the port closed.

**Tests.** `TestResponseDependsOnTheClient`, `TestResponseAboveTheQuerysLimitIsForwarded` and `TestUpgradedWorkersKeepTheirContainersRunningAndReachable`.

**Still open.** `docker stats` shows no traffic, because the engine knows no network of the container.
