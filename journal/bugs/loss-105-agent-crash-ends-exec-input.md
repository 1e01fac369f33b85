# LOSS-105: a crash of the agent ended the input of `task exec` like the end of a file (partly fixed)

Found by the feature's author (a model), before any release.

**Trigger.** The agent crashes or is killed during `task exec -i` or `task cp` to a task.

**Effect.** The client reported an error, but the process took its partial input for the whole. `cat > next && mv next current` replaced the file.

**Cause.** The kernel closes the agent's connection to the engine, and the engine cannot tell that from the half-close that ends the input.

**Fix.** A second process, `exec-relay`, holds the same connection until the engine closes it. It starts before the request that starts the process. After a crash, the process
blocks in its read until the next agent kills it. The agent keeps its own descriptor, so the death of the relay ends no input either. The input also stays open after a failed kill, which closed it before.

A wrapper in the container that expects an end marker was not built: it needs a program in every container, and changes the process tree.

**Test.** `TestCrashOfTheAgentDoesNotEndTheInputOfACommand`, `TestRelayKeepsTheConnectionOpenWithoutTheAgent`, `TestDeathOfTheRelayIsAnErrorAndLeavesTheInputOpen`.

**Cost.** One process for each session, and one more copy of its output.

**What remains.** A kill of the agent and the relay together, as of their whole control group, still ends the input (`TestKillOfTheAgentAndTheRelayLeavesTheInputOpen`, which is expected to fail).
The packaged unit kills only the agent. A stop or a kill of Docker Engine 20.10 with live restore did not end the input, in one trial of each.
