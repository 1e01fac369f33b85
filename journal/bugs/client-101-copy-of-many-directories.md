# CLIENT-101: a copy of many directories to a task crashed its shell

**Found by** an independent tester of the fix of [LOSS-142](loss-142-failed-copy-leaves-partial-file.md) (a model). No release had it.

**How it showed.** `task cp` of 20,000 directories to an image with BusyBox, or of 12,000 to one with Bash, failed with an empty message. It installed no file, and left over 90% of its staging directories.

**Cause.** The script that renames the files had two commands for each directory in one pair of braces. A shell recurses once for each command of a list, so its stack overflowed. The removal after the failure
started one `rm` for each directory, and ran out of its 5 s.

**Fix.** The script has inner groups of 256 commands, and each `rm` removes 256 directories. The error has the shell's exit code.

**Cost.** None. The rename still starts one `mv` for each directory.

**Test.** `TestScriptForManyDirectoriesFitsTheStackOfTheShell`. Both copies above succeeded with real containers.
