# Ten times the fleet, with the directory's replica

## The question for separate machines

**Do endpoints arrive within the stop delay at ten times the fleet, now that concentrators serve the directory, and what is the effect p99 with networks?** [The earlier runs on 32 cores](ten-times-at-level-5.md) were saturated
without networks. With them, the agents alone need 45 cores (2.3 for each 1,000), so one machine can show the fix only at a twentieth of the size.

The smallest cluster that leaves the agents and the tunnels their cores has 160: four managers of 8, four machines of 6 for the concentrators, twelve of 8 for the agents, and four of 2 for the clients.
