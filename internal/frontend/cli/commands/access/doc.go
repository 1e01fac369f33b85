// Package access implements the commands that control access: operator, grant, proposal, approval-threshold, join-token and trust.
package access
