# TEST-19: tests of the command line failed when a commit was slow

**Found by** a model, in two of four runs of `internal/frontend/cli` at a load average of 150 to 360 on 32 cores.

**How it showed.** `TestStackCommandsSpareAServiceThatHasLeftTheStackSinceTheirRead` got the exit code 4.

**Cause.** The test withholds the result of a read until a concurrent command has applied, and the read's timeout of 5 s ran on wall time.
The command line could dial only real sockets.

**Fix.** `App.ClientOptions` can replace the network, and 16 tests run on virtual time with the same assertions. The client's side of the stream withholds the result.
On the manager's side it stopped virtual time, because other responses waited for the stream's mutex.
