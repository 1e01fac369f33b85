// The code under test is single-threaded, so the race detector would take minutes and show little.
//
//test:norace
package consensus
