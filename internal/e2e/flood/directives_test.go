// The floods need the real cost of each message, and generating them takes minutes under the race detector.
//
//test:norace
package flood
