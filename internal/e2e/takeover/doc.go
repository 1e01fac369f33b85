// Package takeover has only tests. They give an attacker everything that one manager has, and check promise P6
// before and after that manager is replaced.
package takeover
