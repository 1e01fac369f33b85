# NET-79: the router's table did not load on Linux 6.1

Found by an independent tester (a model), who ran the reproductions of NET-4 in a QEMU guest with the kernel of Debian 12. No release had the bug.

**Symptom.** The agent logged `Could not process rule: Invalid argument`. The worker had no service network and no ingress port.

**Cause.** The rule that sends [announcements](../task-numbers.md) tested whether the map `address_numbers` has the destination as a key. Linux 6.1 rejects the lookup in a map
that does not use the value, and so the whole table. All tests had run on Linux 7.3, which accepts it.

**Fix.** The rule has no such test. A packet that the router has tagged always has a number, and `write_announcement` drops the copy of any other. No other rule used a map in that way.

**Test.** `TestNoRuleUsesAMapAsASet` reads the rules. No test in the repository loads them on an earlier kernel, so a different incompatibility would again pass CI.

**Runs in guests.** With the fix, TCP and UDP pass in both directions between Linux 6.1 and 7.3. On Linux 5.10, the documented minimum, the table loads and an ingress port leads to another worker's task.
No task ran there, because that guest's engine could start no container, even without the agent.
