// Package app holds what all commands share: the global flags, the connection to the cluster, output formats and exit codes.
package app
