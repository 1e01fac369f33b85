# TASK-60: host-network tasks fail in an agent's own mount namespace (open)

Found by an independent tester of workers (a model), in 2 of 2 runs.

**Trigger.** An agent has its own mount namespace, as with systemd's `ProtectHome=`.

**Effect.** Tasks on the host's network fail to start.

**Cause.** Since the fix of [TASK-48](task-48-pending-host-start-runs-twice.md), such tasks start behind the gate. `canUseGate` assumes that the engine sees the
router's directory.

**Not fixed.** No fix was attempted.

**Test.** `agent-with-own-mount-namespace.sh` is expected to fail.
