package spec

import (
	"cmp"
	"errors"
	"slices"

	"github.com/quorate/quorate/api"
)

const (
	permissionLogDriver = "log-driver:"
	// rejectedLogDriver needs no grant, because none would help.
	rejectedLogDriver = "none"
)

// CheckLogging validates the settings of a log driver, which may be nil. The engine validates the meaning of the options.
func CheckLogging(logging *api.Logging) error {
	switch {
	case logging.GetDriver() == rejectedLogDriver:
		return errors.New("the log driver none is not supported, because `service logs` would show nothing: use local with the option max-size")
	case slices.ContainsFunc(logging.GetOptions(), func(option *api.Label) bool { return option.GetKey() == "cache-disabled" }):
		return errors.New("the log option cache-disabled is not supported, because `service logs` reads that cache: limit it with cache-max-size")
	}
	return cmp.Or(checkWord("log driver", logging.ResolveDriver(), maxImageLength), checkOptions("log options", logging.GetOptions()))
}
