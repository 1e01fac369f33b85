# HALT-24: some work of the transport is charged to nobody (partly fixed)

Found by a reviewer of the code (a model) and an independent tester of the core (a model).

**Trigger.** A peer sends many TLS key updates, or many uploads of 6 MiB.

**Effect.** A manager spends CPU time, or up to 1.5 GiB, without throttling the peer.

**Cause.** `crypto/tls` handles key updates without reporting them: 4.5 MB of them cost 1.2 s of CPU time. The 1.5 GiB of resident memory during 160
uploads was not traced.

**Fix.** The socket counts its input, and each read of TLS subtracts the data and one record's overhead. A stream ends once 20 KiB are left over, which is
about 750 key updates. No release sends any.

**Test.** `TestManyKeyUpdatesEndTheStream`.

**What remains.** The memory was not measured again. `TestConcurrentUploadsAreThrottledWithinTheMemoryOfAManager` is expected to fail, and shows the likely cause: the
transport admits 870 MiB of 160 such uploads from four keys, and the heap may grow to twice its live size.
