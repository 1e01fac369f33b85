# NET-33: helpers in an earlier mount namespace kept the tunnel down

Found by an independent tester of the driver (a model), in 2 of 2 runs. 0.3.0 has it too.

**Trigger.** An agent that had its own mount namespace restarts, as after the message of [TASK-60](task-60-gate-in-own-mount-namespace.md).

**Effect.** The worker stays `impaired`, because its WireGuard port is in use, and its ingress ports fail.

**Cause.** The resolver and wireguard-go outlive the agent. The next agent finds them by their log files, which were on a tmpfs of the earlier namespace.

**Fix.** Before it starts a helper, the agent kills the processes with that helper's arguments in its own network namespace. The arguments include the worker's directory.
Ending the helpers with their agent instead would miss those of 0.3.0.

**Test.** `TestStartKillsOnlyTheOrphansOfTheSameHelper` fails without the fix. The tester's script passes. Only wireguard-go was run, and not the kernel's WireGuard.

**Cost.** One scan of `/proc` at each start of a helper.
