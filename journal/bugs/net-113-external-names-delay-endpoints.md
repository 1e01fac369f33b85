# NET-113: external names that a task had resolved delayed all endpoints of its network

Found by an independent tester of the clients (a model).

**Symptom.** After a task on a large network had resolved 1,100 external names of 200 characters, 142 of 2,129 requests from its worker failed during start-first updates.

**Cause.** The nonexistent names filled the 64 KiB of a poll, and the poll chose among a network's names at random.

**Fix.** A poll has the other selections first. Nonexistent names get the rest, and at least a quarter. They do not expire by time, because a task needs them during an outage to resolve the names of its later networks.

**Test.** `TestNonexistentNamesKeepNoExistingOneOutOfAPoll`.

**Cost.** None. The managers still see the external names that tasks on large networks resolve.
