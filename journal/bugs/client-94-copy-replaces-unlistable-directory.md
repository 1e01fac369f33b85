# CLIENT-94: `task cp` replaced a link to a directory that its user could not list

**Found by** an independent tester of the clients (a model).

**How it showed.** The target was a link to a directory with the mode 0733. The link became the copied file, and the command exited with 0.

**Cause.** The client took every failure of its probe with tar to mean that the target is no directory.

**Fix.** It concludes that only if tar says that the path does not exist or is no directory. Any other failure ends the copy.

**Tests.** `TestTargetIsNoDirectoryOnlyIfTarSaysSo` in `client`.

**Cost.** None.
