# NET-117: undoing a change of the tunnel cuts off a worker whose agent stopped before its acknowledgement

Found by an independent tester of service networks (a model). Release 0.5.0 has it too.

**Trigger.** The tunnel changes, a worker's agent stops 3 to 6 s after it has learned of that, and the change is undone before the agent returns.

**Effect.** From 10.5 s after the undo, all traffic between that worker and the others fails, until its agent runs. `network show` does not list it as pending.

**Cause.** A worker sends on the new tunnel after 3 s, and acknowledges it after 6 s. After the undo, its last acknowledgement equals the setting, so its peers close the tunnel on which it sends.

**First fix.** The fix of [NET-83](net-83-two-stopped-agents.md) made that period last for as long as a worker defers its acknowledgement. Such a worker now keeps sending on the previous tunnel, and acknowledges 3 s after
it has switched. On real workers, 500 requests failed in each of two runs before that, and none after it in one run for each direction. After a change to WireGuard, what that pending worker sends thus stays unencrypted for longer.

That left the 3 s, and the longer period after a restart of the agent or towards a new peer.

**Fix, at level 6.** A change of the tunnel sets `announces_tunnel_switches`. A worker then states `is_switching` as soon as its router accepts both tunnels, and sends on the new one only once its own route shows that, also after a restart
and to a new peer. Only an acknowledgement of the current setting clears it. Until then, the worker counts as pending under either setting, so its peers accept both tunnels and `network show` lists it.
The state accepts `is_switching` only from a worker that is pending anyway, so a faulty one cannot reopen VXLAN, and no probe is involved.
On real workers, with an agent that stopped 4.7 s after the change, 166 of 616 requests failed before the fix. None failed after it, in one run for each direction and one with routes on demand.

**Rejected.** A third value of `TunnelKind` passed the runs in both directions too, and agents of 0.5.0 would have read it as pending. `TestReleasedInputEnumsHaveNoNewValues` forbids it, because commands of released levels carry that enum.

**Cost.** A change of the tunnel commits two conditions for each worker instead of one. A worker whose first one takes more than 3 s switches that much later, so after a change to WireGuard it sends on VXLAN for that long.

**Limits.** Both agents must be of this release, and the change must be made at level 6.

**Tests.** `TestUndoneChangeKeepsAWorkerThatStoppedBeforeItsAcknowledgement` stops the agent at every check of a change. `TestAnnouncedChangeCompletes`, `TestWorkerCanStartASwitchOnlyWhileItIsPendingAtLevel6` and
`TestWorkerSendsOnThePreviousTunnelWhileItDefersItsAcknowledgement` cover the other rules.
