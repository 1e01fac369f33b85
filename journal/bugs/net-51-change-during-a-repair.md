# NET-51: a change of the router's table during a repair was never repaired

Found by `TestNoForbiddenPacketPassesWhileEachObjectIsRemovedAndRepaired`, on a busy machine.

**Symptom.** After `nft flush map ip quorate ttl_chains`, the map stayed empty for the test's whole minute. Without it, the worker tags no packet, and its tasks' connections are refused.

**Cause.** A repair lists the table, derives a transaction from the differences, and runs it. It read the kernel's count of transactions only after the listing. A change between the
two was missing from the differences and included in the count, so every later check found the table intact. An incremental write had the same window after its check. The host's table is
compared with a listing from after the write, which could include such a change too.

**Fix.** The count is read before the listing or the check on which a transaction rests. The host's listing is discarded if another transaction has run since then
and the elements differ. A change of the host's rules in the milliseconds between a write and its listing still goes unnoticed until the next rewrite: discarding the listing after
any other transaction would let the workers of one machine keep each other rewriting.

**Test.** `TestChangeDuringARepairIsRepairedToo`, whose `nft` flushes a set right after the listing.
