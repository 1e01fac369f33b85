# NET-101: a moved member could not reach the old tasks of the last guest

Found by an independent tester of the workers' traffic (a model).

**Symptom.** An update that took the only guest off a shared network paused with its old tasks. The proxy then moved to another worker, and reached them neither by name nor by address.

**Cause.** The marker `/guests` follows the current specs. A worker kept a guest scope that it already had, but never fetched one without the marker.

**Fix.** A worker fetches the guest scope once with its first member of a network, in the same poll as the network, and keeps it unless it is empty. That also saves the second poll of [NET-100](net-100-new-member-misses-guest.md). A marker that follows the tasks would have needed a feature level.

**Test.** `TestFirstMemberFetchesTheGuestScopeAndKeepsItUnlessItIsEmpty`.

**Cost.** One more query for a worker's first task on any network.
