# SEC-50: a deployer could publish the port of concentrators without a grant

Found by a model, before any release.

**Trigger.** A service publishes port 7410 on a machine that also runs a concentrator.

**Effect.** The task could take the workers' connections to that concentrator. It cannot pass their handshakes, so they would use another one or the manager.

**Cause.** The reserved range ended at 7409.

**Fix.** From feature level 5, the port needs the grant `port:7410`. The raise gives that grant to each service that already publishes the port, with an event, so no task stops.

**Test.** `TestPortOfConcentratorsNeedsAGrant`, `TestRaiseGrantsThePortOfConcentratorsToItsUsers`.

**Cost.** None. Earlier levels use no concentrators, and keep their rule. A concentrator on another port is not covered, like a manager on another port.
