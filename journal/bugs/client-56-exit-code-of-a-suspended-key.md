# CLIENT-56: the exit code for a suspended key depended on a race

**Found by** CI, in `TestScripts/audit`.

**How it showed.** `events --follow` exited with 3 instead of 4 when its key was suspended. Every read could do so.

**Cause.** The block that suspends a key changes the result of its waiting read to a rejection, and makes the managers close its connections.
The client returned a `RejectedError` if two results arrived first, and otherwise `ErrUnknownKey`.

**Fix.** The client returns `ErrUnknownKey` for that rejection too. It recognizes the message, because a new result code would make managers of two
releases return different results. A command has no such race: the state machine never executes one of a key without rights.

**Test.** `TestReadThatOvertakesTheDisconnectionOfASuspendedKeyIsRefused`.
