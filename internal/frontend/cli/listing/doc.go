// Package listing builds the ls, inspect and rm commands of any kind of object, with their filters.
package listing
