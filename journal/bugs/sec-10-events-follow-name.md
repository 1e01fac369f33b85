# SEC-10: a new key read the events of a removed operator

Found by an independent tester of access control (a model). A key with a prefix that got the name of a removed operator read that operator's events.

**Cause.** Events name their signer, and the filter compared only that name.

**Fix.** From feature level 4, an operator with a prefix records the event count at which it was added, and owns only later events. The raise sets that
count for existing operators.

**Test.** `TestNewKeyDoesNotReadTheEventsOfItsName`.

**Cost.** After the raise, a key no longer sees its own earlier events outside its prefix, which are rejections and cancellations.
