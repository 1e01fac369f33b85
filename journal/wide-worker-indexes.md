# Room for 262,144 workers

**Problem.** A task ID is a sequence number followed by a 16-bit worker index. That index is also the position in the assignments tree, and selects the
worker's subnet. No cluster could therefore have more than 65,536 workers. Feature level 5 must allow 262,144, and existing tasks must keep their IDs
and addresses.

**Options.**

| option | why not |
| --- | --- |
| 18 bits for all IDs from a stored threshold | `GetWorkerIndex` would need the store, at about 60 call sites, some of which have none. |
| The two new bits at the top of the ID | Several rules compare the IDs of tasks on different workers to find the later one. |
| A flag in bit 63 for every new ID at level 5 | Every cluster would show 19-digit IDs, which JavaScript and older versions of `jq` round. |
| **That flag, from the first index above 65,535** | Chosen. |

The chosen layout costs a smaller cluster nothing: its IDs, its proofs and its hashing are unchanged. One stored bit records the change. The tree grows
by two levels above its old root, so the change rehashes no assignment. Workers verify a path of any length, as they must already when the directory appears.

At 7,500 starts a second, an ID with 18 index bits passes 2^53 after 53 days in any layout. A cluster of that size thus needs IDs as strings in JSON
whichever option is taken. [CLIENT-51](bugs/client-51-rounded-task-ids.md) did that.

**Subnets.** 196,608 further /22 subnets are exactly 244.0.0.0 to 255.255.255.255. The first /8 of that holds the virtual addresses of a cluster that
still has the address range of level 2, so it is used last, and such a cluster is refused its 245,761st worker with the remedy.

**Timeouts.** The check for overdue tasks visited worker n when the clock passed n modulo 65,536 ms. The period stays, and each millisecond now has up
to four workers.

**Quotas.** Level 5 allows 4,000,000 replicas. The quota of 100,000 services stays, because a service's index selects one of 131,072 virtual addresses.

**Tests.** `TestWideLayoutKeepsTasksProofsAndSnapshots`, `TestEveryWorkerIndexHasASubnetOfItsOwn`. No cluster of real workers has run with a wide index.
