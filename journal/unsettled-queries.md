# The dashboard of a large fleet

**Problem.** Every view of the dashboard read all services and all workers for its warnings: 4.3 MB at 20,000 workers, and again after each change.

| option | result |
| --- | --- |
| Warnings from the counts of the summary | They could name no service or worker, and "overdue" depends on the reader's time. |
| Indexes of unsettled items in the state | Constant cost of a read, but every block would maintain them. Not built. |
| **A filter in the query** | Chosen. The managers still visit each item, but describe and send only the unsettled ones. |

`BenchmarkReadFleet` at 20,000 workers, one run on a busy machine: 118 ms and 4.3 MB for both lists, and 28 ms and 154 bytes with the filter. The visit still grows with the fleet. The two views that
search all services or all workers still read them all.
