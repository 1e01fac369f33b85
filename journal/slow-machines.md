# The main job on slow machines

## The questions for separate machines

[The last table](where-the-time-goes.md) showed execution, collections, the directory and the first connections in the way. One machine with synthetic workers reproduces the first two, but sends no
packets, has no directory and cannot run 400,000 handshakes. Its clients and synthetic workers also saturate their eight cores when a region returns. The smallest cluster that can is again that of 272 cores.

1. Do 100,000 agents that start at once all hold leases within 120 s?
2. After the changes to execution, the heap, the trunks and the directory, which phases and machines limit the main job at 100,000 workers: without networks, with them, and beside a manager with half of its CPU time?
3. Do longer blocks help there?

That cluster answered them in 14 minutes. A second one of the same size has these questions:

4. Do the targets hold in three runs on new seeds, alternated with release 0.5.0? That includes 20,000 workers with networks, a starved manager and a region's return.
5. Does the fleet sustain 13,000 commands/s for two minutes?
6. With networks, does any task move while one machine of agents has half of its CPU time?
