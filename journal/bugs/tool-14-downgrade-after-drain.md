# TOOL-14: a drained worker that returns to 0.2.0 starts no container

Found by an independent tester of operations (a model).

**Trigger.** A drained container worker returns to 0.2.0.

**Effect.** It can start no container.

**Cause.** The router's namespace and its VXLAN device outlive the agent, and a drain does not remove them.

**Fix.** An agent that exits removes its router if it has no container, and the cluster has no tunnel key for it, as is the case below feature level 3.

**Test.** The fix and its test were removed with the support for a return to 0.2.0.

**Cost.** At level 2, a worker without containers serves no ingress port while its agent is stopped. A killed agent still leaves the router.
