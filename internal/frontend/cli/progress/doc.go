// Package progress waits until an applied command has taken effect on the workers, and displays its progress.
package progress
