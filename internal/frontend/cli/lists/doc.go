// Package lists has the operations on slices that commands use to edit specs and to format results.
package lists
