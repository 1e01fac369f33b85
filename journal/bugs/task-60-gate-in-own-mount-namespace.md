# TASK-60: host-network tasks fail in an agent's own mount namespace

Found by an independent tester of workers (a model), in 2 of 2 runs.

**Trigger.** An agent has its own mount namespace, as with systemd's `ProtectHome=`.

**Effect.** Tasks on the host's network fail to start.

**Cause.** Since the fix of [TASK-48](task-48-pending-host-start-runs-twice.md), such tasks start behind the gate. `canUseGate` assumed that the engine sees the
router's directory. Tasks without a network failed for the same reason, also in 0.3.0 and in an own PID namespace, although the manual
promises them the engine's default bridge.

**Fix.** A task on the host's network gets no gate if the router's directory is another one below `/proc/PID/root` of the engine. If PID 1 lacks it too, or the engine is
outside the agent's PID namespace, the worker reports that as a problem, and attaches no container. Its router stays. Comparing the IDs of the namespaces
instead would refuse an engine with `MountFlags=slave`, which does see the mount.

**Test.** `TestDockerAgentWithOwnNamespacesRunsTasksWithoutServiceNetworks`, on a real engine. The tester's script passes, once its setup also accepts
the status `impaired`.

**Cost.** Such a worker is `impaired`, and starts its containers without a gate, as one without a router does.
