package compose

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/compose-spec/compose-go/v2/format"

	"github.com/quorate/quorate/internal/state/spec"
)

// knownMountOptions are the options of SOURCE:TARGET:OPTIONS that Docker defines, besides the modes of propagation.
var knownMountOptions = []string{"ro", "rw", "nocopy", "z", "Z", "consistent", "cached", "delegated", ""}

// mountOptionChecker finds the options that the library drops from the short syntax of a mount. The library shows that
// text only during interpolation, without its key, but there also for anchors and for the files of extends.
type mountOptionChecker struct {
	// unknownOptions maps the result of identifyMount to the texts that have an unknown option, each with that option.
	unknownOptions map[string]map[string]string
	// loadedTexts holds the strings that the loaded services still have, which therefore were not mounts.
	loadedTexts map[string]bool
}

// identifyMount returns what remains of a mount's text after the library has resolved a relative source.
func identifyMount(mountType, source, target string) string {
	if mountType == "bind" {
		source = ""
	}
	return source + ":" + path.Clean(target)
}

// addText takes any string of a stack file.
func (c *mountOptionChecker) addText(text string) {
	options := text[strings.LastIndex(text, ":")+1:]
	// A list of paths is no mount.
	if strings.Count(text, ":") < 2 || strings.Contains(options, "/") {
		return
	}
	mount, err := format.ParseVolume(text)
	if err != nil || strings.HasSuffix(text, mount.Target) {
		return
	}
	for option := range strings.SplitSeq(options, ",") {
		if !slices.Contains(knownMountOptions, option) && !slices.Contains(format.Propagations, option) {
			if c.unknownOptions == nil {
				c.unknownOptions = map[string]map[string]string{}
			}
			identity := identifyMount(mount.Type, mount.Source, mount.Target)
			if c.unknownOptions[identity] == nil {
				c.unknownOptions[identity] = map[string]string{}
			}
			c.unknownOptions[identity][text] = option
		}
	}
}

// omitLoadedTexts excludes the strings in value, such as a search path in a variable, from the check.
func (c *mountOptionChecker) omitLoadedTexts(value any) {
	switch typed := value.(type) {
	case string:
		c.loadedTexts[typed] = true
	case []any:
		for _, child := range typed {
			c.omitLoadedTexts(child)
		}
	case mapping:
		for key, child := range typed {
			// An extension may hold the anchor of a mount.
			if !strings.HasPrefix(key, "x-") {
				c.omitLoadedTexts(child)
			}
		}
	}
}

// checkService fails if a mount of service, which the library has loaded, had an unknown option.
func (c *mountOptionChecker) checkService(service mapping) error {
	mounts, _ := service["volumes"].([]any)
	for _, entry := range mounts {
		mount, _ := entry.(mapping)
		target := fmt.Sprint(mount["target"])
		options := c.unknownOptions[identifyMount(fmt.Sprint(mount["type"]), fmt.Sprint(mount["source"]), target)]
		for _, text := range slices.Sorted(maps.Keys(options)) {
			if c.loadedTexts[text] {
				continue
			}
			return fmt.Errorf("volumes: the mount at %s has the unknown option %s, expected ro, rw, nocopy or a propagation mode",
				spec.Quote(target), spec.Quote(options[text]))
		}
	}
	return nil
}
