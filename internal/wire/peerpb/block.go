package peerpb

import "github.com/quorate/quorate/certificate"

// GetLeader returns the index of the manager that leads view.
func GetLeader(view uint64) int { return int(view % certificate.ManagerCount) }
