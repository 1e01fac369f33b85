# CLIENT-16: a large listing was refused on a slow link

Found by an independent tester of clients' request histories (a model). 4 MB at 16 Mbit/s always failed after 5 s, and the error accused honest
managers of disagreeing.

**Cause.** The client could not tell a slow transfer from a silent manager. It asked for up to eight copies, which shared the link, and none arrived
within the timeout.

**Fix.** A stream reports that a large message has begun to arrive. That postpones the timeout of reads, and two such streams, of which one is honest,
stop further copies. The client renews the managers' hold on the state meanwhile. The error now says that nobody delivered the result.

**Test.** `TestReadWaitsForASlowTransferAndRequestsOneMoreCopy`, `TestMissingResultAccusesNoManagerOfDisagreement`.

**Cost.** A slow link still carries at least two copies. A faulty manager can postpone the refusal of a read that fails anyway, until the caller's
timeout or for 5 minutes.
