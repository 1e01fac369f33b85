# NET-3: an outdated endpoint led to another tenant's task (open below level 5)

Found by independent testers of the service networks and of the operator's tools (models).

**Symptom.** A worker whose agent was stopped, cut off, or not yet moved to a restored cluster sent connections for one service to a task of another
service, on an internal network.

**Cause.** Only the sender checked a connection, against a copy of the directory without a time limit. The receiver had given the address to another task.

**Rejected designs.**

- Letting the copy expire stops traffic without a quorum.
- Checking the source against the receiver's copy refuses valid clients: that copy has only 64 tasks of a service, and ages too. An ingress connection has no
  source task.
- Not reusing addresses while a worker is down exhausts the subnet, and does not cover a restore.
- Refusing workers that are marked down leaves the 10 s before the mark open.

**Fix.** The sender writes a hash of the expected task's ID into the TTL and the IP identification, and the receiver refuses a packet with the tag of another
task. A worker checks its connections to its own tasks too. Task IDs are not reused, and a restore skips ahead. No feature level is needed.

**Test.** `TestOutdatedEndpointDoesNotLeadToAnotherTask` runs two routers in the kernel, with TCP, UDP, fragments and an ingress port.

**Cost and limits.**

- Each endpoint has two more elements in the router's table, and each local task up to six. A request packet needs one more lookup on each worker.
- A task sees a TTL between 129 and 219.
- The header has room for 22 bits of a tag in a SYN, 15 in a datagram with the DF flag, and 6 in one that may be fragmented. A constant identification there
  would mix the fragments of different datagrams. So such a datagram still passed for 1 in 90 reused addresses.
- The tag is not secret. A deployer who creates millions of tasks, or 46,000 for UDP, can get a matching one while a worker is outdated.

**Failed attempt.** A build put 9 bits of the tag into the identification of fragmented datagrams too, and kept its low 7 bits. That refused the datagram of the test below.
But with 1% packet loss, the receiver assembled 243 of 40,000 datagrams of 5,000 bytes from the fragments of different ones. Without the change it assembled none wrongly,
although it delivered only 16,076. Only the 16-bit UDP checksum stops such a datagram, so plain use would get corrupt data. The change was dropped.

**Untagged packets.** Release 0.3.0 wrote no tag, so its packets passed. A rolling upgrade now starts from 0.4.0, and a packet without a tag can only continue a flow
(`TestUntaggedPacketOpensNoFlow`). A segment of an old TCP connection can still reach the kernel of the address's next task, which resets it.

**Exact check.** No tag that fits the header is exact, so a sender now also names the task by a 32-bit number: see [task-numbers.md](../task-numbers.md).
`TestOutdatedEndpointDoesNotLeadToATaskWithTheSameTag` uses two tasks whose tags are equal in all 22 bits, and `TestPeerWithoutTaskNumbersExchangesTraffic` a peer with the rules of 0.4.0.
Without task numbers, as below level 5, `TestFragmentedDatagramDoesNotReachATaskWithTheSameTagTTL` is expected to fail.
