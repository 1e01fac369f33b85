# NET-90: a restored service had another virtual address

**Found by** an independent tester of an operator's work (a model).

**How it showed.** nginx had resolved the name of a service at its start. After `service rm` and `service restore`, its requests had no response until it was
restarted.

**Cause.** The address follows from the index in a service's ID, and a restore allocated a new one.

**Fix.** From feature level 6, the tombstone records the address, and the directory has the restored service under an ID with it. A new service whose own
address is taken in this way gets the one that was left free. [Exact restores](../exact-restores.md) has the design.

**Tests.** `TestRestoredServiceHasItsVirtualAddress` in `internal/state`.

**Cost.** One optional field in the record of a service. Workers are unchanged.
