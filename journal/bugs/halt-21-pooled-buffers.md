# HALT-21: A fragment of one byte held a pooled buffer of 6 MiB

**Found by** an independent tester of the core (a model).

**Symptom.** A viewer sent a request of 6 MiB and then the first byte of a fragmented message, on each of 100 streams. Each manager kept up to 800 MiB
of live heap, and no key was throttled.

**Cause.** One pool held buffers of every size up to 8 MiB. A stream was charged for the bytes of a message, and held whichever buffer the pool returned.
The send queue of a stream that does not read did the same.

**Fix.** The pool has four size classes for each power of two, and a buffer grows by moving to a larger class. It is therefore at most a quarter larger
than the bytes that are charged, or has the minimum size of 64 bytes (4 KiB for the whole messages of one write).

**Rejected.** Doubling a receive buffer and charging its capacity: that would have halved the bytes that an honest key can have in transit.

**Tests.** `TestIncompleteMessageDoesNotHoldTheBufferOfAnEarlierOne`, `TestQueuedMessageDoesNotHoldTheBufferOfAnEarlierOne` and
`TestSizeClassExceedsTheSizeByAtMostAQuarter`.

**Cost.** A message that arrives in fragments is copied at each growth, by calculation about five times its size in total. That was not measured.
