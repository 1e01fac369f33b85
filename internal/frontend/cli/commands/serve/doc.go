// Package serve implements the commands that serve HTTP on the operator's machine: gateway and dashboard.
package serve
