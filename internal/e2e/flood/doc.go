// Package flood tests that no key can make honest traffic suffer, on any channel and in either direction.
//
// It knows no attack. It generates messages from the schema, keeps those to which a manager responds with most bytes or
// most time, and repeats them on long-lived, short-lived and silent streams of an in-process cluster on loopback.
package flood
