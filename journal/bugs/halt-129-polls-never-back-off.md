# HALT-129: agents that lacked CPU time fell tens of seconds behind, and were evicted

Found by the lab, in release 0.5.0.

**How it showed.** With 1,250 lab agents on part of one core, the effect p99 was 21 s and 2,301 tasks moved. Without service networks it was 1.0 s, and none moved.

**Cause.** The agents of a lab process share one run queue. The directory is more than half of their work, and that queue served it in the order of arrival. Polls became rarer only once the queue was seconds long, and every heartbeat and
reply waited in it several times. The agents then lost their leases, stopped polling, and replaced their connections, whose handshakes took more CPU time. An agent also published a view for each response that had waited.

**Fix.** The agents of one process wait for one of `Config.DirectorySlots` before they verify, and the lab has slots for three quarters of its processors. The waiting then happens outside the run queue. An agent sends no poll meanwhile, and
publishes one view for all responses that have waited. Nothing backs off, so a brief overload delays no endpoint afterwards, which is why [two earlier attempts](../overloaded-agents.md) were removed.

An agent with a process of its own needs no slots: its heartbeats wait behind at most one update. That follows from the code, and was not measured on a starved machine.

**Test.** `TestAgentsThatLackCPUTimeKeepTheirLeasesAndHaveNoBacklog` puts twelve agents on one modeled processor. Without the slots, they lose their leases. [The journal](../directory-cost.md#agents-that-lack-cpu-time) has runs of the lab.

**Limits.** Endpoints are still late while the CPU time does not suffice for two updates a second ([NET-43](net-43-directory-rate.md)). Agents whose CPU time does not even cover their heartbeats and assignments lose their leases.
