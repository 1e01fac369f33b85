# LOSS-3: A rename to an earlier name returns to outdated data

Found by an independent tester of containers (a model). After a rename, a move and a rename back, the service ran on the first worker, without the
later records.

**Cause.** The location under the service's name always won, however old it was.

**Fix,** from feature level 4. A claim that another service has taken over no longer decides alone, and a move takes the claims of earlier names
along. If constraints have led to a second copy, the slot waits for `service move --to`.

**Test.** `TestRenameToAnEarlierNameFindsTheMovedVolume` and `TestOperatorSelectsAmongDifferentCopies`.

**Cost.** The wait in the ambiguous case.
