# HALT-26: two overlapping backups of one key stalled each other

Found by an independent tester of the request history (a model).

**How it showed.** With 80 MB of state, one backup took 3 to 5 s, and two from the same managers still ran after 120 s.

**Cause.** A manager kept one stream for each key, so each chunk of the other backup hashed the snapshot again and was charged for it.

**Fix.** A key has eight streams, and a request continues the one that is at its offset. A ninth backup displaces the least recently used one.

**Test.** `TestOverlappingBackupsOfOneKeyOpenEachSnapshotOnce`.

**Cost.** A key can hold eight states for a minute.
