# HALT-6: a scale with many host ports stopped all commands

Found by an independent tester of the orchestrator (a model). A scale of 500 services with 128 host ports each stopped all commands for 12 to 38 s.
The same script now shows a longest gap of 0.2 s.

**Cause.** Each check compared each requested port with each port of each task of the worker, and a placement was charged as one task change. The
deletion of a task and the wake-up of pending services did the same.

**Fix.** The checks read the index of ports, and only the tasks of the slot itself (`store/host_ports.go`). The wake-up reads that index once for all
freed workers. These give the same decisions, and so apply at every level. From feature level 4, each port is also charged to the block's budget.
A reviewer (a model) found another unbudgeted scan, of all workers for each changed tunnel key. It is now a lookup.

**Test.** `TestHostPortsCountAgainstTheBudgetOfABlock`. The comparisons with the released levels cover the unchanged decisions.

**Cost.** A block starts fewer tasks that have host ports: 11% fewer with one port each.
