# LOSS-136: `task cp` of a directory replaced a complete file by one padded with zeros

**Found by** an independent tester of the clients (a model).

**How it showed.** The task truncated a log while its directory was copied with GNU tar. The command failed, but the earlier local copy had become a file with
41 MB of zeros.

**Cause.** tar pads a file that it cannot read to its end, and reports that only at its exit. Only the copy of a single file waited for that before its rename.

**Fix.** All files stay under temporary names until tar has succeeded.

**Tests.** `TestFailedExtractionOfADirectoryReplacesNoFile` in `client`.

**Cost.** The local disk holds the old and the new files together. A directory with one unreadable file yields no files.
