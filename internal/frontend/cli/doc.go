// Package cli implements the quorate command. newRootCommand lists its commands, which are in the packages under commands:
//
//	commands/workload  service, stack, secret, node, task
//	commands/audit     status, events, command, receipt, evidence
//	commands/access    operator, grant, proposal, approval-threshold, join-token, trust
//	commands/cluster   dev, init, manager, worker, backup, feature-level
//	commands/serve     gateway, dashboard
//
// The other packages hold what the commands share. Each imports only those below it:
//
//	specflags  the flags that edit a service's spec
//	progress   the wait until a command has taken effect on the workers
//	listing    the generic ls, inspect and rm commands
//	app        the global flags, the connection to the cluster, output formats and exit codes
//	flagvalue  parsers of flag values
//	output     tables and text that is safe for a terminal
//	lists      operations on slices
//
// A command that talks to a cluster runs through App.WithConnection, reads with Connection.Read, changes state with
// Connection.Execute and prints with App.Print. The scripts in testdata test the commands on real processes.
package cli
