# CLIENT-41: valid stack files were refused without a cause

**Found by** a model that tried the bug reports of Compose.

**How it showed.** A default with two lines, a variable as `tmpfs.mode`, and a secret from a variable of its include's `env_file` were refused. `window: 1440h` and `size=50%` got
messages without the cause. `mode: 400` became 0620 without a notice.

**Cause.** The library's pattern and its table of casts, the caller's environment in place of the include's, and the 32 bits of a duration.

**Fix.** The first three work. A duration above 1,193 hours and a percentage are refused by name, because a spec cannot hold them. A decimal mode that gives the owner less than
others, or permits writing without reading, gets a notice with the octal spelling.

**Test.** `TestInterpolationBalancesBraces`, `TestSecretReadsAVariableOfItsInclude`, `TestDecimalModeHasANotice`.
