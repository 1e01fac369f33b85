package overlay

import (
	"io/fs"
	"regexp"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Linux 6.1 rejects the whole table if a rule only tests whether a map has a key. Current kernels accept that, so a test
// that loads the rules does not show it.
func TestNoRuleUsesAMapAsASet(t *testing.T) {
	declarationPattern, referencePattern := regexp.MustCompile(`(?m)^map (\w+)`), regexp.MustCompile(`(\S+) @(\w+)`)
	referenceCount := 0
	for _, fileName := range lo.Must(fs.Glob(templateFiles, "*.nft")) {
		text := string(lo.Must(templateFiles.ReadFile(fileName)))
		isMap := map[string]bool{}
		for _, declaration := range declarationPattern.FindAllStringSubmatch(text, -1) {
			isMap[declaration[1]] = true
		}
		for _, reference := range referencePattern.FindAllStringSubmatch(text, -1) {
			if keyword, name := reference[1], reference[2]; isMap[name] {
				referenceCount++
				assert.Contains(t, []string{"map", "vmap", "add", "update"}, keyword, "%s uses the map %s as a set", fileName, name)
			}
		}
	}
	require.Positive(t, referenceCount)
}
