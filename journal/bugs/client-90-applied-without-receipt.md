# CLIENT-90: a faulty manager made the client report `applied` without a receipt

**Found by** an independent tester of the core (a model), in release 0.5.0.

**How it showed.** The replies to a command were lost, and the managers restarted after a snapshot. One manager was out of reach for 5 s, and a faulty one omitted its
signature of the result. The outcome was `applied`, and had no receipt.

**Cause.** The client took a reply without a signature for one of release 0.4.0, at every feature level.

**Fix.** Before it gives up the receipt, the client reads the cluster's feature level. From level 5 it tries again until three managers have signed.

**Test.** `TestOmittedResultSignatureDoesNotReplaceTheReceiptFromLevel5` in `client`.

**Cost.** Such a command stays pending until three honest managers are in reach. Below level 5 the outcome takes one more read.
