package api

// FormatKind returns named, host path or image path, followed by (shared) or (external) if that applies.
func (d *VolumeDefinition) FormatKind() string {
	kind := "named"
	if d.GetKind() == VolumeKind_VOLUME_KIND_HOST_PATH {
		kind = "host path"
	} else if d.GetKind() == VolumeKind_VOLUME_KIND_IMAGE_PATH {
		kind = "image path"
	}
	switch {
	case d.GetIsShared():
		return kind + " (shared)"
	case d.GetExternal():
		return kind + " (external)"
	}
	return kind
}

// FormatState returns lost or creating if an instance of v has that state, and otherwise ready or, without a service, unused.
func (v *VolumeInfo) FormatState() string {
	switch {
	case v.GetLostCount() > 0:
		return "lost"
	case v.GetCreatingCount() > 0:
		return "creating"
	case len(v.GetServices()) == 0:
		return "unused"
	}
	return "ready"
}

// SplitCopies returns the copy that i names, or nil, and the others.
func (i *VolumeInstanceInfo) SplitCopies() (current *VolumeCopyInfo, others []*VolumeCopyInfo) {
	for _, info := range i.GetCopies() {
		if current == nil && info.Id == i.CopyId {
			current = info
		} else {
			others = append(others, info)
		}
	}
	return current, others
}

// FormatLocation returns text such as "4f1c09a2b7d3e865 on w2 (active)".
func (c *VolumeCopyInfo) FormatLocation() string {
	text := FormatCopyID(c.GetId()) + " on " + c.GetWorker()
	switch {
	case c.GetIsMissing():
		return text + " (missing)"
	case c.GetIsDetached():
		return text + " (detached)"
	case c.GetIsActive():
		return text + " (active)"
	}
	return text
}
