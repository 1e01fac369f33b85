# HALT-24: some work of the transport was charged to nobody

Found by a reviewer of the code (a model) and an independent tester of the core (a model).

**How it showed.** A peer that sent many TLS key updates, or many uploads of 6 MiB, cost a manager CPU time or 1.5 GiB without being throttled.

**Cause.** `crypto/tls` handles key updates without reporting them: 4.5 MB of them cost 1.2 s of CPU time. The shared quota for messages was 1 GiB, but
each admitted byte also has a decoded copy, and the heap grows to twice its live size.

**Fix.** The socket counts its input, and each read of TLS subtracts the data and one record's overhead. A stream ends once 20 KiB are left over, which is
about 750 key updates. No release sends any. The quota is now 256 MiB.

For 12 s, another process repeated 160 concurrent uploads of malformed commands from four viewers. With quotas of 1,024, 512 and 256 MiB, the peak
resident memory of a process with all four managers was 2.5, 1.4 and 1.0 GiB, in one run each. A manager's host has 2 GiB.

**Tests.** `TestManyKeyUpdatesEndTheStream` and `TestConcurrentUploadsAreThrottledWithinTheMemoryOfAManager`.

**Cost.** The streams of one key hold at most 128 MiB instead of 256 MiB. One that exceeds it ends. Each key keeps its reserve of 20 MiB beyond the quota.
