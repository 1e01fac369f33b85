# CLIENT-64: `task cp` deleted a file in the task, or copied nothing, and exited with 0

Found by a tester (a model), before any release.

**Trigger.** The image has GNU tar. A directory is copied to the path of a file, or a file is copied to `/missing/.`.

**Effect.** The first copy deleted the file, and created the directory. GNU tar does the same to a symbolic link to a directory. The second copy wrote nothing.

**Cause.** GNU tar removes whatever has the name of a directory entry. A target that ends with `/.` made `.` the file's name, and the archive omits that entry.

**Fix.** A directory's entry is named `NAME/.`, which GNU tar and BusyBox can only resolve through a directory. A target that ends with `.` or `..` is always a directory.

**Test.** `TestCopiedDirectoryReplacesNoFileOrSymbolicLink`, `TestTargetWithoutAFinalNameRequiresADirectory`.

**Cost.** tar sets the mode of such an entry before it extracts the content, so the owner gets all rights on a copied directory, as in a copy from a task.
