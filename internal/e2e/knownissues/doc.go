// Package knownissues has only tests. They run the scripts that reproduce the README's known issues, and expect each
// to fail.
package knownissues
