# TASK-203: the priority and the routing labels of an unpromoted update applied to all replicas

Found by an independent tester (a model), in release 0.5.0.

**Trigger.** An update with canaries also lowers the priority, or changes the port in a Traefik label.

**Effect.** Preemption took all replicas, or the proxy reached only the canary.

**Cause.** These settings belong to the service, and the check of an update with canaries had a handwritten list that lacked them.

**Fix.** `spec.FindServiceWideChange` lists the settings that apply to the tasks of all revisions, and a test needs a declaration for each field of a spec. At level 6, an update with canaries cannot change them. The restart and offline restart policies and the job mode had the same fault. Serving the earlier labels until the promotion was the alternative, but the proxy would then have failed to reach the canary.

**Test.** `TestUpdateWithCanariesChangesNoServiceWideSetting` and `TestEachFieldDeclaresWhenItTakesEffect`.

**Cost.** Such a change needs a deploy of its own. Labels for other proxies still apply at once.
