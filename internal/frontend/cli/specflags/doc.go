// Package specflags turns the flags of `service create` and `service update` into edits of a spec.
//
// A new flag is one call in service_flags.go or container_flags.go. The parsers of their values are in the *_values.go files.
package specflags
