# CLIENT-19: `events verify` accepted moved events (partly fixed)

Found by an independent tester of earlier leads (a model). An event was moved between those of another stream, and the file still verified, as it did
without an inner checkpoint.

**Cause.** Each stream has its own hash chain, and nothing checked how the streams alternate.

**Fix.** A round writes the streams in turn, and returns to an earlier one only after an interruption, with events that have happened since. `verify`
now accepts no other order. The tester's file still verifies: it is in the true order of the events, and is what an export writes that is interrupted
before the last of them. A file without an inner checkpoint is likewise that of an interrupted round. Refusing either would refuse files that released
exporters have written. In both, every event and its `number`, which gives the order across streams, are certified.

**Test.** `TestEventCannotMoveBehindALaterEventOfTheNextStream`.
