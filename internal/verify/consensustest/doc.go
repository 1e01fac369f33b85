// Package consensustest has the parts that the harnesses of consensus share: fixed keys and manager sets, a fast
// signature scheme, and a scheduler in virtual time. Package ledger is their application.
//
// Each harness adds one layer of the product, and the environment that this layer needs:
//
//   - The tests of package consensus script the messages between four cores.
//   - Package virtual measures latency on four cores, with a cost model for the network, the disk and execution.
//   - Package simulation checks safety and liveness of whole nodes under seeded faults, with any application.
//   - The tests of package replica run nodes on goroutines, sockets and disks. Package corebench does so in four processes.
//
// Package model uses none of this, so that it stays independent of the code that it checks.
package consensustest
