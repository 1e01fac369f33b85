# LOSS-96: with `--void-unverified`, one faulty manager could void every secret

The author of [resharing](../resharing.md) had noted this as a limit, and its review (by a model) counted it as a bug, before the feature was released. The
flag was a boolean, and voided each version that any member rejected. A faulty survivor or newcomer could reject all of them, and the command then
completed the replacement, which deletes the old shares. Only the recovery key could undo that. The advice to run the command without the flag first did
not help much, because its error lists at most 20 versions and recommended the flag.

**Fix.** The flag takes the names of the secrets that may become void. If any other version is unverified, the command fails and voids nothing.

**An option that lost.** Requiring rejections from two members stops a faulty newcomer, but not a faulty survivor. If that deals a false share, all honest
members reject the version, exactly as they do for a faulty writer.

**Test.** In `TestFalseDealingsChangeNoStoredShare`, a faulty survivor spoils eight secrets, one of which is named, and no stored share changes.
