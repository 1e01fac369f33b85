// Package install holds only tests: of the package, a build from a clone, the alert rules, the files of earlier
// releases, and the procedures of docs/operations.md.
package install
