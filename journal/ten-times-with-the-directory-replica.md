# Ten times the fleet, with the directory's replica

## The question for separate machines

**Do endpoints arrive within the stop delay at ten times the fleet, now that concentrators serve the directory, and what is the effect p99 with networks?** [The earlier runs on 32 cores](ten-times-at-level-5.md) were saturated
without networks. With them, the agents alone need 45 cores (2.3 for each 1,000), so one machine can show the fix only at a twentieth of the size.

The smallest cluster that leaves the agents and the tunnels their cores has 160: four managers of 8, four machines of 6 for the concentrators, twelve of 8 for the agents, and four of 2 for the clients.

## The answer

The cluster was held for 14 minutes, with commit c06d15ec. **The hosts withheld too much CPU time for a figure of the tail.** In each run, one machine with a twelfth of the agents lost half to two thirds of its time,
and in the last run the managers lost 21 to 32%. Replacing that machine moved the problem to another. Each row is one run of 25 s.

| run | receipt p50; p99 | effect p50; p99 | endpoints p50; p99 | setup, s | blocks/s | violations |
| --- | --- | --- | --- | ---: | ---: | --- |
| Networks, `slow` (seed 10491) | 129; 302 | 171; 13,827 | 491; 10,659 | 84 | 60 | 16,811 late endpoints, 4 late starts |
| The same without the starved machine's history | | | 465; 1,563 | | | some late endpoints, up to 6.2 s |
| No networks, `slow` (10494) | 94; 153 | 111; 1,961 | | 6.0 | 132 | none |
| Networks, `replay-orders` (10493) | 198; 762 | 244; 29,552 | 414; 27,524 | 53 | 22 | 20,951 late endpoints, 1 late start, 142 moves from workers that were taken to be down |

What the runs do show:

- The median endpoint arrives within 0.5 s, where nine requests in ten used to wait for the manager's rate.
- A manager needs about 3 cores with networks, and 2.7 without. It makes less than half as many blocks with networks, so the directory still costs serial time.
- An agent that lacks CPU time falls behind by tens of seconds instead of skipping ahead. With networks, a machine of agents is about 37% busy, and without them 19%.
