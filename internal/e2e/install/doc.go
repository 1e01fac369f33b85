// Package install holds only tests: of the package, a build from a clone, the alert rules, the files of earlier
// releases, and the procedures of docs/operations.md.
//
// They meet the syncs of a real disk, as an installed cluster does.
//
//test:disk
package install
