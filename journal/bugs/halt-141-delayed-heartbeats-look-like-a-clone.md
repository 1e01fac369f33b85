# HALT-141: heartbeats that an overload had delayed looked like those of a clone

Found by the lab, on one machine and on [separate machines](../overloaded-concentrators.md).

**Symptom.** Workers that had left a saturated concentrator were refused as duplicate agents. Each refusal cost another handshake, and can record the event `worker.duplicate-agent`.

**Cause.** A manager takes a heartbeat on a worker's earlier stream for a clone's if it arrives over 0.5 s after the next stream has opened. A saturated concentrator or its trunk holds heartbeats for seconds.

**Fix.** An agent numbers its heartbeats across streams. One with a lower number than the next stream's first may be 6 s late. The next stream waits meanwhile, so two agents still never hold a lease at once.

**Tests.** `TestHeartbeatsThatAnOverloadHasQueuedAreNotThoseOfAClone` and `TestHeartbeatNumbersRiseAcrossStreams`.

**Cost.** A clone whose numbers are ahead of the original's is refused up to 6 s later.
