# CLIENT-19: `events verify` accepted moved events (inherent)

Found by an independent tester of earlier leads (a model). An event was moved between those of another stream, and the file still verified, as it did
without an inner checkpoint.

**Cause.** Each stream has its own hash chain, and nothing checked how the streams alternate.

**Fix.** A round writes the streams in turn, and returns to an earlier one only after an interruption, with events that have happened since. `verify`
now accepts no other order. The tester's file still verifies: it is in the true order of the events, and is what an export writes that is interrupted
before the last of them. A file without an inner checkpoint is likewise that of an interrupted round. Refusing either would refuse files that released
exporters have written. In both, every event and its `number`, which gives the order across streams, are certified.

**Test.** `TestEventCannotMoveBehindALaterEventOfTheNextStream`.

**Second fix.** A developer (a model) found by reading the code that only the first event after a return was checked. With three streams, the order 2, 3, 1 in the third, first and second stream
verified, although no export writes it. So did a header with reordered streams, which changes the order that is checked. Each event now completes all earlier streams up to the highest number
so far, and the header's streams must ascend. `TestVerifierAcceptsExactlyTheOrdersThatAnExportCanWrite` compares the verifier with the exporter for every order of 5 events in 3 streams.
`TestEveryEditOfAnExportFailsVerification` has the header. The format is unchanged.

**Why the rest has no fix.** The exporter of 0.3.0 resumed a file that lacked only its checkpoint, after one more command. Up to the last checkpoint, which had another height, the result equaled
byte for byte both the tester's file with the moved event and a file without its inner checkpoint. No verifier can accept that export and refuse those edits. A format version 2 with one fixed order
was rejected: an exporter signs nothing, so whoever edits the file can also set the version to 1.

**Independent check.** A second reader (a model) agrees with the remainder. The edited file is the output of an honest export on another schedule, and has the same certified events and numbers.
A stricter format would not end that: the managers certify events and not files, so anyone can turn one valid export into another, such as that of a single round.
[Events](../../docs/events.md) states the limit.
