// Package flagvalue parses the values of flags, such as counts, durations, sizes and labels.
package flagvalue
