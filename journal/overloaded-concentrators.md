# Overloaded concentrators

## The questions for separate machines

One machine reproduces [HALT-133](bugs/halt-133-saturated-concentrators.md) with 2,000 agents, and a fix shortens the collapse there. At that size, however, all tasks start within 2 s, the
manager has room for every fallback, and the trunks' packets are a fifth of all. Only 100,000 agents have the real proportions, and they need the cluster of 272 cores, with 8 more for the checker.

1. With service networks, and concentrators that are too slow for the start of all tasks, do the workers keep their leases, and do commits continue?
2. From which delay of its heartbeats' replies must a worker omit polls?
3. How many endpoints are late ([NET-43](bugs/net-43-directory-rate.md))?

## The method

The cluster was held for 43 minutes, or 202 core-hours. Its machines were faster than [those of the first collapse](slow-machines.md), and 16 cores of concentrators for each manager sufficed there. With 12, in six processes,
heartbeats alone left the same third of their time, and the collapse returned. The workload is that of [the manual](../docs/internals/machines.md#100000-workers), with `--services-per-network 5`. Manager 2 is `slow`, and so
confirms no lease, from second 2 of the load on. The table has every run, in their order. Lapses count the agents' log lines from their start until the run's end. With 12 cores, the old build was stopped 11, about 75 and about 55 s after the load, and the others needed up to 46 s to converge.

| build | cores; seed | lapses of a lease | setup, s | effect p50; p99, ms | longest commit gap, ms | late endpoints, % | other violations |
| --- | --- | ---: | ---: | --- | ---: | ---: | --- |
| old | 12; 64012 | 243,853 | 77 | 9,356; none | 1,034 | 29 | Not converged, 5 tasks moved, late receipts. |
| A | 12; 64012 | 3,137 | 31 | 171; 1,628 | 148 | 24 | |
| A | 16; 64012 | 201 | 31 | 171; 685 | 106 | 1.2 | |
| old | 16; 64012 | 46 | 27 | 172; 691 | 396 | 0.3 | |
| A, late from 0.4 s | 12; 64012 | 17,506 | 73 | 363; 2,110 | 1,338 | 21 | 1,440 tasks moved, late receipts, 263 refusals. |
| A without deferred statuses | 12; 64012 | 72,226 | 40 | 218; 9,317 | 349 | 37 | |
| B | 12; 64012 | 26,944 | 34 | 202; 8,224 | 188 | 24 | |
| old | 12; 64012 | 450,717 | 70 | 1,939; 49,842 | 1,993 | 33 | Not converged, late receipts, 245 refusals. |
| **C** | 12; 64012 | 3,564 | 27 | 121; 1,299 | 96 | 16 | |
| **C** | 16; 64012 | 5 | 25 | 136; 943 | 169 | 0.8 | |
| **C** | 12; 64013 | 973 | 25 | 128; 1,216 | 76 | 14 | |
| old | 12; 64013 | 361,808 | 73 | 330; 41,086 | 822 | 26 | Not converged. |
| **C** | 12; 64013 | **23,461** | 38 | 130; 1,271 | 69 | 14 | |

**A** keeps silent connections and trunks, omits polls and defers statuses on congested paths. **B** also sends the deferred statuses as soon as a reply ends the congestion. **C** adds the rules for a lagging trunk, and is
[today's design](../docs/internals/concentrators.md#overload). Its last run also has the other changes of that day.

The hosts withheld up to 65% of a machine's CPU time, and that varied from run to run, so single runs rank the builds only roughly. In the run with 0.4 s, one machine of 5,000 agents lost 65%. It had nearly all lapses of
the setup's worst 14 s, and the ten sampled moves. It was replaced before B, so **the second question has no answer.** The threshold stayed at the 1 s that managers use, because a lower one also keeps endpoints late after an agent's own overload.

## What each change gains

These are single runs of `scripts/check-saturated-concentrators`, on a machine with a load average above 100.

| build | 3,600 packets/s: lapses; dials; setup | 3,000 packets/s |
| --- | --- | --- |
| old | 843; 7,881; 22 s | 6,904; 51,921; 25 s, and it lasted until the limits ended |
| Silent connections and trunks stay, and polls are omitted after replies of 0.3 s | 154; 1,910; 9 s | 5,646; 25,564; 23 s, and it lasted too. That build still sent extra heartbeats. |
| The same after replies of 1 s | 410; 4,884; 11 s | |
| Statuses are deferred too, and an overdue reply counts (A) | 27; 1,678; 10 s | 784; 5,767; 16 s, and it ended with the setup |

**The wrong guess** was that handshakes and polls were the whole loop. Each started task sends a status to all four managers, and each is a packet with an acknowledgment. TCP does not slow that down, since a worker needs less than the smallest
window. The pacer does not either, since under random loss some probes are always timely.

**The trunk.** In run B, `ss` showed up to 2.8 MB unread at the concentrators' ends of the trunks, although the goroutine that reads one needs about 12% of a core. It competes with 16,000 others, and two thirds of its work were the
writes of heartbeats' replies. One trunk also stood still for 3 s, in its third retransmission backoff, just before 8,600 lapses. C addresses both, and its three rules were not measured separately.

| Not built | Reason |
| --- | --- |
| One processor for direct handshakes at a manager with live trunks | With C, a manager had at most 5,200 connections after the start of the fleet, against 24,000, and commits did not pause. |
| Reads without the assignment | A stream that stays gets a delta already. |

## What stands in the way

Leases still lapse when the tasks of the whole fleet start, in the seconds before the workers have seen a late reply, and whenever a saturated concentrator stalls beside a silent manager. The 15,000 lapses within 8 s of the last run were not
analyzed. With 12 cores, the machines are 1 to 15% idle under the load, so a seventh of the endpoints are late.
