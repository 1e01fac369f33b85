package api

import (
	"cmp"
	"math/bits"
	"path"
	"strings"
)

// WorkloadControlsFeatureLevel is the first feature level with canaries, priorities, devices and GPUs.
const WorkloadControlsFeatureLevel = 5

// GetPath returns the path of the device in the container.
func (d *Device) GetPath() string { return path.Clean(cmp.Or(d.GetContainerPath(), d.GetHostPath())) }

// ListGPUIndexes returns the indexes of the bits that are set in mask, in ascending order.
func ListGPUIndexes(mask uint64) (indexes []uint32) {
	for ; mask != 0; mask &= mask - 1 {
		indexes = append(indexes, uint32(bits.TrailingZeros64(mask)))
	}
	return indexes
}

// FormatName returns low, normal or high.
func (p Priority) FormatName() string {
	return strings.ToLower(strings.TrimPrefix(p.String(), "PRIORITY_"))
}

// MakePromotion returns the operation that promotes the update to the revision of s.
func (s *ServiceInfo) MakePromotion() *Operation {
	return &Operation{Kind: &Operation_PromoteService{PromoteService: &PromoteService{Name: s.GetSpec().GetName(), Update: s.referToUpdate()}}}
}

// MakeAbort returns the operation that aborts the update to the revision of s.
func (s *ServiceInfo) MakeAbort() *Operation {
	return &Operation{Kind: &Operation_RollbackService{RollbackService: &RollbackService{Name: s.GetSpec().GetName(), Abort: s.referToUpdate()}}}
}

func (s *ServiceInfo) referToUpdate() *UpdateReference {
	return &UpdateReference{ServiceId: s.GetId(), Revision: s.GetRevision()}
}
