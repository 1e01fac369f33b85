# 100,000 agents on separate machines

## The question for separate machines

On 32 cores, [98,000 synthetic workers and 2,000 agents](large-fleet.md) gave an effect p99 of 177 to 187 ms at 2,000 commands/s. Synthetic workers make no handshakes, send no packets and verify nothing.
**Do 100,000 real agents connect, start a million tasks and keep that latency?** They alone need about 90 cores.

The smallest cluster for that has 272 cores: four managers of 8, sixteen machines of 4 for the concentrators, twenty of 8 for the agents, and four of 4 for the clients. Service networks would double the agents' machines, and are left out.
