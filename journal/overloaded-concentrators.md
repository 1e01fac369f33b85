# Overloaded concentrators

## The questions for separate machines

One machine reproduces [HALT-133](bugs/halt-133-saturated-concentrators.md) with 2,000 agents, and a fix shortens the collapse there. At that size, however, all tasks start within 2 s, the
manager has room for every fallback, and the trunks' packets are a fifth of all. Only 100,000 agents have the real proportions, and they need the cluster of 272 cores, with 8 more for the checker.

1. With service networks, and concentrators that are too slow for the start of all tasks, do the workers keep their leases, and do commits continue?
2. From which delay of its heartbeats' replies must a worker omit polls?
3. How many endpoints are late ([NET-43](bugs/net-43-directory-rate.md))?
