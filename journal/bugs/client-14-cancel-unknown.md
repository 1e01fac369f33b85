# CLIENT-14: the cancel of an applied command exited with 0

Found by an independent tester of earlier leads (a model). After a restore from a backup that lacked the command's event, `command cancel` of an
applied `service rm` succeeded.

**Cause.** A missing event was taken for proof that the command had not applied.

**Fix.** It is proof only if no event of the streams `access` and `commands` has expired since the command was sent. An ID has no time, so `--since`
gives it, and the message of an unknown outcome prints that flag. Otherwise, and after a failed read, the exit code is 5. The command can no longer
apply in either case.

**Test.** `TestMissingEventProvesNothingAboutATimeWhoseEventsHaveExpired`.

**Cost.** Once a cluster has expired events, a cancel without `--since` exits with 5 unless it finds the command.
