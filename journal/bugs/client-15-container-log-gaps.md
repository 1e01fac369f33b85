# CLIENT-15: a container's log lost short lines, and lines after a step of the clock

**Found by:** independent testers of containers and of the host (models).

**How it showed:** Of 8,000,000 bytes in lines of 60, `service logs` returned 5,530,920. After the clock was set back by 60 s, the following lines
were lost for good.

**Cause:** The 8 MiB included a timestamp of 31 bytes for each line, and the engine's files were sized without its own overhead. The driver's cursor
was a timestamp.

**Fix:** Timestamps no longer count, up to a file of 32 MiB, and the engine keeps 45 MB. The cursor is the last copied message in the engine's order.
The time filter only saves work, and begins earlier by all that the clock has been set back.

**Test:** `TestTimestampsDoNotCountTowardTheRetainedOutput` and `TestEachLineIsCopiedOnceAcrossAStepOfTheClock`.

**Cost and limits:** A container that writes much output uses up to three times the disk space. With lines of under 11 bytes, less than 8 MiB is
retained.
