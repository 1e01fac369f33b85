# NET-15: a deploy captures a port that a process has just closed

Found by an independent tester of the service networks (a model).

**Trigger.** A port is published within 30 s after a process of the machine has closed it.

**Effect.** The service captures the port.

**Cause.** The agent tracks listeners only while some port is published, and only in memory.

**Fix.** The agent lists the listeners at every check of the host, and keeps them in the router's runtime directory for the next agent.

**Test.** `TestListenerIsRememberedWithoutAPublishedPortAndAcrossARestart`.

**Cost.** Four netlink dumps and a small file in memory every 0.8 s. A service that replaces a process of the machine gets its port only after 30 s, as documented.
