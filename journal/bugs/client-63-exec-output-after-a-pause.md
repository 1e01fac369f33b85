# CLIENT-63: `task exec` reported success for output that the engine had truncated

Found by the feature's author (a model) as the remainder of [CLIENT-53](client-53-exec-output-after-exit.md), and reproduced by a tester (a model), before any release.

**Trigger.** The agent is paused for 2 s after a process has exited with about 1.3 MB of unread output.

**Effect.** With a pause of 3.5 s, one of 12 outputs had 1,294,336 of its 1,331,200 bytes. The exit code was 0.

**Cause.** The engine discards what has not entered its buffer 2 s after the exit, and reports no error.

**Fix.** The agent cannot prevent the loss, but can rule it out. The engine discards output only while its buffer of 1 MB is full, and it still delivers that buffer.
The agent counts the bytes that arrive 2 s or more after it last saw the process run, and above 500,000 the session ends with an error in place of the exit code.
A rule on time alone would fail every command that leaves a background process, whose output ends exactly at that timeout.

**Test.** `TestExecOutputThatTheEngineMayHaveTruncatedIsAnError`, `TestSlowReaderAndPauseBeforeTheExitLeaveExecOutputComplete`.

**Cost.** Such a pause also failed large outputs that were complete: 9 of the 10 errors in the repeated trial. [CLIENT-69](client-69-exec-output-false-alarm.md) moved the rule into a process that a pause of the agent does not affect. The rule relies on the size of the engine's buffer, which was seen only in Docker Engine 20.10.
