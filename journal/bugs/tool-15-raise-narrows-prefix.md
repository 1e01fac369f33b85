# TOOL-15: the raise narrowed a prefix without an event (open below level 5)

Found by an independent tester of operations (a model). The raise from level 2 took a volume and a network out of a key's prefix. No event said so, and the
key's next deploy was denied.

**Cause.** `findPartialMatch` looked only at services and secrets.

**Fix.** A raise to level 4 also looks at the volumes and networks of the key's services. A raise to exactly level 3 is released behavior, whose events are
in the state hash, and cannot change. `quorate feature-level` therefore refuses it if a deployer's prefix ends inside a part of a name. The operation
itself, from another client, still applies.

**Test.** `TestRaiseReportsANetworkThatLeavesAPrefix`.
`TestRaiseToLevel3ReportsANetworkThatLeavesAPrefix` is expected to fail.

**Release 0.5.0.** The refusal has moved to the Go client, and its test is `TestRaiseIsSentOnlyIfItConvertsNothingByAGuess`. Only a raw operation or an earlier release still sends that raise.
