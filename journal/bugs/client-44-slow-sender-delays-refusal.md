# CLIENT-44: one faulty manager could delay the refusal of a read for 5 minutes

Found by reading, by an independent tester (a model). The fix of [CLIENT-16](client-16-slow-link.md) postpones the timeout of a read while a large message is
arriving from any manager. Without a quorum, a faulty manager that never finished a message thus kept a read waiting.

**Fix.** One sender postpones the timeout only while two other managers report that they serve fresh reads. Two senders always do, because one of them is honest.

**Test.** `TestOneSlowSenderDoesNotPostponeTheRefusalOfARead` took 5 minutes of virtual time without the fix.

**Limit.** With one manager down, a read needs the sender. [CLIENT-98](client-98-slow-sender-beside-absent-manager.md) has the fix for that.
