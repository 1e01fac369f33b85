# SEC-67: the log option `tag` allocated the engine's memory without a grant

Found by an independent tester of outside contracts (a model).

**Symptom.** A deployer with a quota of 32 MiB set `tag={{pad "x" 200000000 0}}`, and the memory of `dockerd` rose by 789 MiB.

**Cause.** The drivers `json-file` and `local` needed no grant, whatever their options. The engine executes a tag as a Go template. `max-buffer-size` is its memory too, and `max-size` and `max-file` had no bound.

**Fix.** From feature level 6, an unknown option, a tag with anything but plain fields, or a size above a bound needs the grant `log-driver:NAME`. The raise grants it to the services that use such an option, with an event. An agent does not know the grants, so the fix needs the level.

**Tests.** `TestUnboundedLogOptionNeedsAGrant` and `TestRaiseGrantsTheLogOptionsThatAServiceUses`.

**Cost.** A new service with such an option needs an administrator.
