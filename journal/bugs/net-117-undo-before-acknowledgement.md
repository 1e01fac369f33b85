# NET-117: undoing a change of the tunnel cuts off a worker whose agent stopped before its acknowledgement (partly fixed)

Found by an independent tester of service networks (a model). Release 0.5.0 has it too.

**Trigger.** The tunnel changes, a worker's agent stops 3 to 6 s after it has learned of that, and the change is undone before the agent returns.

**Effect.** From 10.5 s after the undo, all traffic between that worker and the others fails, until its agent runs. `network show` does not list it as pending.

**Cause.** A worker sends on the new tunnel after 3 s, and acknowledges it after 6 s. After the undo, its last acknowledgement equals the setting, so its peers close the tunnel on which it sends.

**Fixed part.** The fix of [NET-83](net-83-two-stopped-agents.md) made that period last for as long as a worker defers its acknowledgement. Such a worker now keeps sending on the previous tunnel, and acknowledges 3 s after
it has switched. On real workers, 500 requests failed in each of two runs before that, and none after it in one run for each direction. After a change to WireGuard, what that pending worker sends thus stays unencrypted for longer.

**Open part.** The 3 s remain. So does the longer period, if the agent restarts during the deferral, or towards a peer that it learns of then. Closing them needs a second acknowledgement in the directory. No fix was attempted.

**Tests.** `TestWorkerSendsOnThePreviousTunnelWhileItDefersItsAcknowledgement`. `TestUndoneChangeKeepsAWorkerThatStoppedBeforeItsAcknowledgement` is expected to fail.
