# LOSS-123: `task cp` of 8 GiB or more to BusyBox wrote an empty file

**Found by** an independent tester of the contracts with other programs (a model).

**How it showed.** The target had 0 bytes, and the command exited with 0. The source was a tar file, and one of its members had replaced another file of the task.

**Cause.** For a size above 11 octal digits, `archive/tar` writes 0 in the header and the size in a PAX record. BusyBox ignores that record, and parsed the content as
further entries.

**Fix.** The client writes GNU's format, which has large sizes and times before 1970 in the header itself. BusyBox and GNU tar both read it.

**Test.** `TestBusyBoxReadsTheSizeOfAFileOf8GiB` in `client`.

**Cost.** None.
