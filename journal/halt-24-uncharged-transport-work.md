# HALT-24: some work of the transport is charged to nobody (open)

Found by a reviewer of the code (a model) and an independent tester of the core (a model).

**Trigger.** A peer sends many TLS key updates, or many uploads of 6 MiB.

**Effect.** A manager spends CPU time, or up to 1.5 GiB, without throttling the peer.

**Cause.** `crypto/tls` handles key updates without reporting them: 4.5 MB of them cost 1.2 s of CPU time. The 1.5 GiB of resident memory during 160
uploads was not traced.

**Not fixed yet.** No fix was attempted.

**Test.** No script shows it: each was measured once, and no script was written.
