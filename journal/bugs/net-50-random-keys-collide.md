# NET-50: the enrolment of a large fleet of container workers was rejected

Found by the lab, in two attempts to enrol 100,000 workers.

**Symptom.** The attempts ended at about 43,000 and 55,000 workers with "the key of worker ... starts with the same bytes", and a person had to make a new key.

**Cause.** The MAC address of a worker's VXLAN device holds the first 4 bytes of its key, so [SEC-1](sec-1-key-prefix.md) made those unique. Among 100,000 random
keys, 1.2 pairs share them on average, and among 262,144, 8 pairs.

**Fix.** From feature level 5, a worker whose first 4 bytes are taken when it becomes a container worker gets a MAC address of another kind, which holds its index.
The worker's record stores that choice, so no later enrolment or removal changes an address. Its route appends the index to the key prefix. Release 0.4.0 ignores a
route of that length, so a copied prefix cuts off no worker of that release either. Twelve equal bytes are still rejected.

| alternative | why not |
| --- | --- |
| The index in every MAC address | Every VXLAN device would be replaced during the upgrade, and agents of 0.4.0 would lose all peers. |
| The lower index keeps the address, without stored state | Indexes are reused, so a token could enrol below its victim. |
| The agent makes a new key and tries again | An administrator who enrols a key cannot, and a key that is in use would still collide at a change of runtime. |

**Limit.** Agents of 0.4.0 do not reach such a worker until they are upgraded. If its own agent is that old, it gets a problem that says so, and no task with a network.

**Tests.** `BenchmarkEnrolmentOfRandomKeys` enrols 262,144 random keys, and `TestRandomKeysOfTheLargestFleetEnrolWithDistinctMACAddresses` the similar ones among them. Also
`TestOnlyTheLaterOfTwoSimilarKeysGetsAnotherMACAddress`,
`TestVXLANSeparatesWorkersWhoseKeysStartWithTheSameBytes` and `TestOutdatedAgentThatWouldMissItsRouteIsImpaired`.
