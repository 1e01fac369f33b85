# CLIENT-1: monitoring succeeded without a quorum

Found by an independent tester of the clients (a model). With the managers cut off from each other, `status` said `Quorum: yes`, the dashboard said
`verified`, and scrapes counted a dead task as ready.

**Cause.** A read needed three managers that vote, but not that they can commit. The last state holds every acknowledged command, so it was served
indefinitely.

**Fix.** A manager reports a read height, or serves an unpinned read, only while it is ready and has committed within 3 s. That covers every interface
and the clients of earlier releases, and also managers that are connected but do not commit. A check of the certified time in each interface would
have depended on the reader's clock.

**Test.** `TestReadsAreRefusedWhileTheManagersCannotReachEachOther`.

**Cost.** Reads wait during a commit gap of more than 3 s, and are refused after the ready timeout. `backup create` then needs `--without-quorum`.
