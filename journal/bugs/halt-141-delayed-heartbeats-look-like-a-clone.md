# HALT-141: heartbeats that an overload had delayed looked like those of a clone

Found by the lab, on one machine and on [separate machines](../overloaded-concentrators.md).

**Symptom.** Workers that had left a saturated concentrator were refused as duplicate agents. Each refusal cost another handshake, and can record the event `worker.duplicate-agent`.

**Cause.** A manager takes a heartbeat on a worker's earlier stream for a clone's if it arrives over 0.5 s after the next stream has opened. A saturated concentrator or its trunk holds heartbeats for seconds.

**Fix.** An agent numbers its heartbeats across streams. One with a lower number than the next stream's first may be 6 s late. The next stream waits meanwhile, so two agents still never hold a lease at once.
A refused agent begins again with number 1. Without that, the script of [LOSS-22](loss-22-clone-holds-lease.md) showed a clone that held no lease, but did not exit.

**Tests.** `TestHeartbeatsThatAnOverloadHasQueuedAreNotThoseOfAClone`, `TestHeartbeatNumbersRiseAcrossStreams` and `TestRefusedAgentBeginsItsHeartbeatNumbersAgain`.

**Cost.** A clone whose numbers are ahead of the original's gets its first refusal up to 6 s later.
