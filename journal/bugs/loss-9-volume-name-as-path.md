# LOSS-9: A volume template names the volume of another team

Found by an independent tester of access control (a model). `shop-{{.Task.Slot}}/../bank-data` and a move sent another team's service to an empty
volume.

**Cause.** Volume names were cleaned like paths.

**Fix,** from feature level 4. Only the source of a bind mount is cleaned. A volume is identified by its expanded name, which keeps the prefix that
authorization has checked, and cannot equal a host path.

**Test.** `TestVolumeNameIsNoPath` and `TestVolumeNamesExpandAsOnAWorker`.

**Cost.** The state machine has a small expander of its own, because the template parser may change between Go releases.
