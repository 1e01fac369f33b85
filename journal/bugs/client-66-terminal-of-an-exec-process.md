# CLIENT-66: an exec process with a terminal lost its output at the end of its input, and had no size

Found by a tester (a model), before any release.

**Trigger.** The Go client's `Exec` has a `Terminal`, and a `Stdin` that ends. The size was missing in every `task exec -t` on Docker Engine 20.10.

**Effect.** `Exec` returned the exit code 0 and no output. The terminal had 0 rows and columns until the operator resized the window.

**Cause.** With a terminal, the engine ends the output when its client ends the input. Engines before release 23.0 ignore the size in the request that creates the process.

**Fix.** The agent does not pass on the end of a terminal's input, and sets the size after the start. On such an engine, a program that reads the size at once still sees 0, and then gets `SIGWINCH`.

**Test.** `TestEndOfInputReachesTheEngineOnlyWithoutATerminal`, `TestTaskAccess`.
