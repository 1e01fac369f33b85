# Three stages of tests

**Problem.** Tests on wall time failed two of five runs of CI, and each was fixed singly. `RunOnVirtualTime` fell back to wall time under the race detector,
because the detector [crashes](bugs/test-10-race-detector-crash.md) when two threads run the timers of one bubble. Each fix therefore added a test's name to
`scripts/test`, which came to call `go test` 16 times in sequence. Eleven tests were [never added](bugs/test-11-tests-that-never-ran.md).

**Decision.** Virtual time runs under the detector on one thread for each process. Tests on wall time run last, with four cores for each package.
[Testing](../docs/internals/testing.md#stages) has the rules.

## How a test finds its stage

| option | result |
| --- | --- |
| A build tag for each file | Not built. Most files mix kinds of tests and share helpers, so many would have to be split, and a forgotten tag is silent. |
| A stage for each package | Not built. `client` and `internal/manager` have tests of all three kinds. |
| The harness skips its test outside its stage | Not built. A test without a harness cannot be skipped, so stage 3 would repeat it, or could not run alone. The 39 files that call `synctest.Test` directly would need a change. |
| The code that the test refers to | Chosen. No test changes, and each stage can run alone. The analysis of both modules took 12 s on a busy machine. |

The analysis errs toward wall time: a unit test that constructs a manager reaches its timers, and runs in stage 3. That costs only parallelism. It cannot see a
timer behind an interface, so such a test runs in the first two stages. In neither case is a test lost, and the runner fails if a listed test does not start.

## What failed

- **Every test on virtual time under the detector.** On one thread of a busy machine, the viewer test took 132 s and a catch-up test 141 s. The deploy on slow
  links and the replacement beside a slow server had not finished together after 220 s. None of the four had the detector before, so they have `//test:norace`.
- **Forwarding signals to the jobs.** The go command ignores SIGINT and expects its test binary to get one too, so the binaries outlived the runner. The runner now
  handles no signal, and a terminal signals the whole process group.

The first run under the detector found one data race, in the test of a salvaged fork, which had always skipped there.

## The critical paths

`.ci/run` took 1,510 s on 32 cores: 861 s for the first two stages, and 626 s for the third. The total after these changes is not measured yet, because the
machine had a load average of 100 to 360.

| cause | evidence | change |
| --- | --- | --- |
| The runner estimated durations from the number of tests, and started stage 2 after all jobs of stage 1. | A job of 511 s ended last, and had started after about 350 s. | Recorded durations divide and order the jobs, and both stages share one queue. |
| One table of eight clusters ran on one thread. | That job. | Four tests with two clusters each. |
| The harness of `internal/state` reads the clock for benchmarks, so 211 deterministic tests ran in stage 3, in sequence. | 382 s. | A directive moves them to the first two stages. |
| Each test with PostgreSQL compressed its image with gzip, several times, under the race detector. | On the loaded machine, five such tests took 16 min for that, and 3 min for the rest. | Layers are stored without compression: 7 s of CPU time for each image, instead of about 100 s or more. |
| Those five subtests had a sequential parent, so the package's 43 other tests waited for them. | They paused until it had ended. | Five parallel tests. |
| A sequential test of `internal/e2e/install` compiled four releases before the others started. | 334 s on the loaded machine. | It runs in stage 1, which leaves the builds in the cache. |
| Packages were compiled with and without `-trimpath`, and several tests compiled the static programs at once. | The flags in the code. | `.ci/run` uses one set of flags, and compiles for stage 3 beside the first two. |

Running stage 3 beside the others at a higher priority was not built: its timeouts would then depend on the machine's scheduler.
