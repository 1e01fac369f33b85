# LOSS-70: `service logs` loses the end of a long line

Found by an independent tester (a model).

**Symptom.** A task wrote a line of 20,000 bytes over several seconds, and a line to stderr in between. If someone read the logs meanwhile, all later reads had 16,384 bytes of it.
Otherwise the line was split in two.

**Cause.** The engine stores such a line in parts, all with the timestamp of the first. A copy resumed 1 s before the newest message, which was that of stderr, so the engine filtered the later parts out.

**Fix.** A copy resumes no later than the timestamp of any unfinished line. The parts wait in memory until the line ends, the container exits or they reach 1 MiB, so the other stream does not split them.

**Test.** `TestLongLineStaysWholeIfTheOtherStreamWritesMeanwhile`.

**Cost.** While a line is unfinished, each read requests all output since its start.
