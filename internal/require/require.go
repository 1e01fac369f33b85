// Package require holds the assertions that the tests of many packages share.
package require

import "testing"

// NoError ends the test unless err is nil.
func NoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Value returns value, and panics unless err is nil. It is for fixtures that are built without a testing.TB.
func Value[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
