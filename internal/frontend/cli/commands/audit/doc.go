// Package audit implements the commands that show and verify what happened: status, events, command, receipt and evidence.
package audit
