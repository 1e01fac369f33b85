# LOSS-142: a failed `task cp` to a task leaves a part of the file

Stated by its authors (models) as a limit in the manual.

**How it showed.** An interrupted copy over an existing file left the start of the new content, and the earlier content was gone. The client reported an error.

**Cause.** The container's `tar` wrote to the final path.

**Fix.** The archive puts each file in a staging directory beside its target. Once `tar` has succeeded, a second session renames them, 256 with each `mv`. After a failure, the client tries to remove the staging directories.
A killed client leaves them, and the earlier files.

Hard-link entries at the end of the archive would need only `tar`. They fail on file systems without links, and `tar` cannot remove the temporary names.

**Cost.** The image needs `sh`, `mv` and `rm`, which the first session checks before it writes. A copy has one more session and event, needs room for both versions of its files, and no longer keeps the modification times of directories.

**Test.** `TestInterruptedCopyToATaskKeepsTheEarlierFiles`, with a real engine.
