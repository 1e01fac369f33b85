// Package invariants tests what an operator relies on in deploys, drains and worker failures, on real manager, agent
// and task processes.
package invariants
