# TEST-15: `quorate-lab execute` timed a fleet that had not been enrolled

Found by a developer (a model), with `--workers 100000` at a feature level that allows 65,536.

**Effect.** The benchmark printed figures for a smaller fleet than its flags named.

**Cause.** It checked that each command of the setup had a result, and not which.

**Fix.** Any result of the setup other than `applied` ends the benchmark. `run` already failed on a rejected enrolment. A trace may have invalid commands in its setup phase, so
`run` prints a warning with their number.

**Test.** `TestRejectedSetupFailsTheBenchmark`.
