// A build with the race detector lacks the raw system calls.
//
//test:alsonorace
package transport
