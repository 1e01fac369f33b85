# CLIENT-8: one evicted result blocked a client

Found by an independent tester of the clients (a model). After a failed link, a gateway applied 8,191 commands and then refused all others until its
session expired.

**Cause.** A command that had executed, and whose result was evicted, was never resolved. It stayed first in the window.

**Fix.** If three managers have called a command executed, and a later verified read finds no result, its outcome is finally `unknown` and the window
moves on. `command status` still finds it in the events.

**Test.** `TestCommandWithADiscardedResultLeavesTheWindow`.
