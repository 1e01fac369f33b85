# NET-23: an agent's restart refused or dropped connections

Found by CI: `TestExampleStackFailsNoRequestThroughUpdatesAndFaults` failed now and then on a busy machine.

**Symptom.** A connection to an ingress port was refused while the agent restarted. Two tight connect loops, to an ingress port and to a virtual address,
gave these counts on four busy cores.

| Trigger | Before: triggers, refused, slower than 0.9 s | After |
| --- | --- | --- |
| Restart of the router | 207, 3, 29 | 336, 0, 0 in 284,000 connections |
| Change of the rules | 280, 7, 31 | 354, 0, 0 in 243,000 connections |

**Cause.** The first write of an agent, each change of the rules and each repair deleted the nftables table and created it again, in one transaction. That is
atomic for each lookup, but not for a packet. It can pass the new base chain before the commit and the old one after it, and find both empty. Without a
translation, the host refuses the connection. The old, empty chain also applies its `drop` policy until its hook is removed.

**Fix.** The agent lists the kernel's table, replaces only the rules inside the existing chains, and writes only the elements that differ. It deletes the table
only if that fails, as for a set with another type. Two further changes serve a packet that is between two lookups: a network's ID derives from its name, so a
restart keeps it, and the map that writes a tag's TTL has a name, because an anonymous map goes with its rule.

**Tests.** `TestRestartAndChangeOfRulesDeleteNoObjectInUse` reads the kernel's notifications. `TestRestartRevertsForeignChangesOfTheTable` covers the repair.

**Cost.** A start or a repair lists the table once before it writes. In 586 changes of endpoints, 2 of 102,000 connections took over 0.9 s and none was refused.
That is unchanged: the agent deletes the opening flows of a task that stops being a target, and the client then repeats its SYN.
