# LOSS-19: `backup create` replaced a private key

Found by an independent tester of the operator's tools (a model). `backup create recovery.key` exited with 0, and the key was gone.

**Cause.** The download never looked at what its path held.

**Fix.** A backup or a salvage replaces only an empty file or one that starts like a backup. It checks before the download and again before the
rename.

**Test.** `TestBackupReplacesOnlyABackup`.

**Cost.** A symbolic link as the path is refused. It used to be replaced by a regular file.
