// Package consensus is the deterministic core of Quorate's Byzantine fault-tolerant replication.
package consensus
