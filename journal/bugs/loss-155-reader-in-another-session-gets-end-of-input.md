# LOSS-155: a reader under `su` took the input of an interrupted `task exec` for the whole

Found by the author of the fourth fix of [LOSS-105](loss-105-agent-crash-ends-exec-input.md) (a model).

**How it showed.** The client of `task exec -i` was killed while a child of the command read the input in a session of its own, as `su -c` and `setsid` create. That child survived, read an end of file, and
ran its next command. `cat > next && mv next current` would replace the file.

**Cause.** The agent killed only the command's own session. The engine ends the input once the command's first process has exited.

**Fix.** The agent follows each member's children into their sessions. It stops the members until a pass finds no further one, and only then kills them. A daemon, which has left both its session and its parent, is not
part of the command, and survives as before.

**Test.** `TestLossOfTheClientDoesNotEndTheInputOfAReaderInAnotherSession`, with a real engine.

**Cost.** At least one more listing of the machine's processes for each kill.
