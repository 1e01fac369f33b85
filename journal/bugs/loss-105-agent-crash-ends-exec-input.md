# LOSS-105: a crash of the agent ended the input of `task exec` like the end of a file

Found by the feature's author (a model), before any release.

**Trigger.** The agent crashes or is killed during `task exec -i` or `task cp` to a task.

**Effect.** The client reported an error, but the process took its partial input for the whole. `cat > next && mv next current` replaced the file.

**Cause.** The kernel closes the agent's connection to the engine, and the engine cannot tell that from the half-close that ends the input.

**Fix.** A second process, `exec-relay`, holds the same connection until the engine closes it. It starts before the request that starts the process. After a crash, the process
blocks in its read until the next agent kills it. The agent keeps its own descriptor, so the death of the relay ends no input either. The input also stays open after a failed kill, which closed it before.

A wrapper in the container that expects an end marker was not built: it needs a program in every container, and changes the process tree.

**Second fix, for a kill of both.** Without a surviving process, only the kernel can act. The agent holds a pair of sockets with `O_ASYNC`, whose owner is the process group of the command
and whose signal is `SIGSTOP`. The close of either socket signals that owner. A message in the pair holds the connection to the engine, so the engine sees its end only after the signal.
The next agent kills the stopped group.

**Third fix, for an agent that is not root.** The kernel sends that signal only if root or the process's user has set the owner, and ignores `CAP_KILL`. The agent therefore sets it on a thread with the effective user ID 0, and discards
that thread. The packaged unit has `CAP_SETUID` for that, which adds nothing to its access to the engine. An agent without it refuses a command with input and without a terminal. These other ways were rejected by reading:

- `PTRACE_O_EXITKILL` acts only after the kernel has closed the agent's descriptors, reaches only the traced process, and takes its debugger's place.
- The engine could hold the descriptor in a request that it never reads. That depends on its HTTP server, and leaks a connection for each session.
- The descriptor store of systemd would be a third mechanism, for a unit that already kills only the agent.

**Fourth fix, which replaces the second and the third.** The kernel signals one group that is known in advance. That missed a reader in another group, as under `timeout` or `su`, a command whose PID the engine had not
yet reported, and an agent in a user namespace. The cause was that only the worker's processes held the connection. Now the engine holds it too, from before the process starts, and no other holder has to survive.

The agent posts to the container's `wait`, and sends one end of a socket pair behind that request, where the engine's HTTP server does not read. The connections of all sessions are messages in that pair. This answers both
objections above: a container needs one request however many sessions it has, and before each session the agent checks with `SIOCOUTQ` that the descriptor is still unread. The signal, the change of the user ID and `CAP_SETUID` are gone,
with their two tests. The relay remains for the output ([CLIENT-69](client-69-exec-output-false-alarm.md)).

**Test.** `TestKillOfTheAgentAndItsRelayDoesNotEndTheInputOfAReaderInAnotherSession` fails with the third fix. It and `TestCrashOfTheAgentDoesNotEndTheInputOfACommand` and `TestKillOfTheAgentAndItsRelayDoesNotEndTheInputOfACommand` use a real engine.
`TestKillOfTheAgentAndTheRelayLeavesTheInputOpen`, `TestKeeperHoldsMoreSocketsThanOneMessageAndPassesTheEndOfInput` and `TestKeeperRefusesInputBehindAProxy` use Go's HTTP server or a proxy.

**Cost.** One process for each session, and one more copy of its output. A container that has had a session with input keeps one connection to the engine until it exits, and one more for each later agent that opens such a session.
The sessions that a crash interrupts keep their sockets for as long. Behind a proxy of the engine's socket, whose own crash would end the input, the agent refuses input without a terminal.

The tests ran with Docker Engine 20.10. A stop or a kill of that engine with live restore did not end the input, in one trial of each.
