// Package workload implements the commands that run workloads: service, stack, secret, node and task.
package workload
