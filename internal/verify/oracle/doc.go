// Package oracle checks the rules for volumes and for workloads on generated histories. It drives the state machine only through package state:
// commands and managers' reports go in, and results, queries and assignments come out. It shares no code with the packages
// below state, or with the agent.
//
// A history is a list of steps, each an operator's command or a fault. Between two steps, simulated agents start and stop tasks,
// carry out orders and send statuses, all with random delays. The ledger records which directory holds the data that each
// replica expects, and judges every start and every deletion by that record alone. After the last step the faults end, and the
// operator follows the message of each pending slot until none remains.
//
// A workload history, in the files workload_*.go, has no volumes. It has its own agents, steps and checks, which judge jobs, stops,
// canaries, rollbacks and quotas.
//
// Every step has its own seed, so any subsequence of a history is a history too. Shrink relies on that.
//
// The oracle does not simulate a cloned store, a faulty manager, volume plugins or the engine's own behavior.
package oracle
