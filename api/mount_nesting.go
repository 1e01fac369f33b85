package api

import (
	"path"
	"strings"
)

// Contains reports whether target, a path in the container, is strictly below the target of m. A volume at that path would hide
// the files that m has there. The state machine uses this function, so its results must not change.
func (m *Mount) Contains(target string) bool {
	return strings.HasPrefix(path.Clean(target), path.Clean(m.GetTarget())+"/")
}

// HiddenFilesRemedy ends the rejection of a VOLUME path that would hide files of another mount. The state machine uses it, so it must not change.
const HiddenFilesRemedy = "to keep those files, first copy them into another volume with the previous image, and mount that volume at the path; " +
	"if there are none, mount the path with the scope local or disposable"
