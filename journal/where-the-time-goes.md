# Where the time goes

## The questions for separate machines

The main job is a deploy, scale or drain that takes effect on the workers, beside a faulty manager. 32 cores cannot run it at full size, because 100,000 agents alone need about 90,
and [synthetic workers](large-fleet.md) send no packets and verify nothing. [The only run with real agents](hundred-thousand-agents.md) had half of the goal's rate, and no record of phases.

1. **In which phases do commands spend their time at 100,000 workers and 4,000 commands/s, and why are the slowest ones slow?**
2. At which rate does that cluster break, and does it recover from a restart of all managers and from a lost region? What do service networks, the CLI and the dashboard cost there?
3. What is the effect p99 at 20,000 workers with service networks? [Both earlier runs](ten-times-with-the-directory-replica.md) had a machine that lacked CPU time.
4. Why were some agents [still down](bugs/halt-80-dial-storm.md) 265 s after all had started at once?

The smallest cluster for these is that of the earlier run, with 272 cores. Question 3 needs 176 of them, and comes last so that the others can be released.
