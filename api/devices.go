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
