// Package containers has only tests. They run the quorate executable with real containers, on private Docker Engines.
package containers
