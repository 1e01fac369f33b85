package peerpb

import "github.com/quorate/quorate/certificate"

// MaxPayloadBytes is the largest Block.Payload.
const MaxPayloadBytes = 6 << 20

// GetLeader returns the index of the manager that leads view.
func GetLeader(view uint64) int { return int(view % certificate.ManagerCount) }
