# CLIENT-65: a copy from a task omitted files with hard links

Found by a tester (a model), before any release.

**Trigger.** A directory has a regular file under two names, as the snapshots of several databases do.

**Effect.** The copy had only the name that tar had read first. `task cp` printed a warning, and exited with 0.

**Cause.** tar sends each further name as a link, and the client skipped all links.

**Fix.** The client creates a hard link, if it names a file that the same copy has written.

**Test.** `TestExtractionKeepsEveryNameOfAFileWithHardLinks`, `TestExtractionWritesNothingOutsideOfTheCopy`.
