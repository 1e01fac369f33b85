# 100,000 agents on separate machines

## The question for separate machines

On 32 cores, [98,000 synthetic workers and 2,000 agents](large-fleet.md) gave an effect p99 of 177 to 187 ms at 2,000 commands/s. Synthetic workers make no handshakes, send no packets and verify nothing.
**Do 100,000 real agents connect, start a million tasks and keep that latency?** They alone need about 90 cores.

The smallest cluster for that has 272 cores: four managers of 8, sixteen machines of 4 for the concentrators, twenty of 8 for the agents, and four of 4 for the clients. Service networks would double the agents' machines, and are left out.

## The answer

The cluster was held for 13 minutes. **They keep that latency within 250 ms, but only if they start over a minute.** [The manual](../docs/internals/machines.md#100000-workers) has the figures of that one run.

| start of the agents | build | result |
| --- | --- | --- |
| All at once | 0536473e | After 150 s, the two sampled concentrator machines had 8 and 11% of their connections. The run was stopped. |
| 1,500 a second | 0536473e | All were up 79 s after the enrolment, and the run passed. |
| All at once | With the backoff of [HALT-80](bugs/halt-80-dial-storm.md) | The sampled machine had 47% of its connections after 72 s, and all after 157 s. The lab still waited for some workers after 265 s, when the script's limit ended it. |

A worker learns of the concentrators from its manager, so every first connection is a TLS handshake with the manager itself. That machine's tunnel was at 95 to 99% of its one core in all three runs,
while the manager used 0.7 to 3 cores. The third run was to measure 4,000 commands/s, which therefore remains unmeasured. Why its last workers stayed down is unknown: one pair of machines had also lost its tunnel.

The next step is to keep first connections off the manager: store the concentrators' addresses on the worker, and put them in join tokens.
