package specflags

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/flagvalue"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
)

func (e *Editor) defineLogFlags() {
	// Like a removal, the driver applies before the options, because those of another driver do not carry over.
	flagvalue.String.Bind(e.flags, "log-driver", `log driver; any but local and json-file needs a grant, and "" selects the worker's default`, func(name string) {
		e.removals = append(e.removals, func(s *api.ServiceSpec) error {
			switch container := getContainer(s); {
			case name == "":
				container.Logging = nil
			case container.Logging == nil || container.Logging.ResolveDriver() != name:
				container.Logging = &api.Logging{Driver: name}
			}
			return nil
		})
	})
	defineEdit(e, flagvalue.Label.KeyedBy((*api.Label).GetKey), "log-opt", "option of the log driver, KEY=VALUE", func(s *api.ServiceSpec, v *api.Label) {
		logging := getOrAllocate(&getContainer(s).Logging)
		logging.Options = lists.Set(logging.Options, v, (*api.Label).GetKey)
	})
	defineRemoval(e, flagvalue.List, "log-opt", "remove an option of the log driver by its key", func(s *api.ServiceSpec, key string) bool {
		logging := getContainer(s).Logging
		return logging != nil && lists.Remove(&logging.Options, key, (*api.Label).GetKey)
	})
}
