# LOSS-126: `--tty` with `json-file` lost the rest of a long line

**Found by** an independent tester of the contracts with other programs (a model).

**How it showed.** `service logs` had 1,824 of 3,003 words, without a warning.

**Cause.** The output of a terminal has no frames, so the agent cut a long line into parts of exactly 16 KiB. `json-file` replaces each byte of a split
character with three, and the next part then lacked its timestamp and was dropped.

**Fix.** A part ends at the first timestamp from 16 KiB on.

**Tests.** `TestPartsOfATerminalMayHaveReplacementCharacters` in `internal/worker/driver/docker`.

**Cost.** None.
