# TOOL-15: the raise narrowed a prefix without an event

Found by an independent tester of operations (a model). The raise from level 2 took a volume and a network out of a key's prefix. No event said so, and the
key's next deploy was denied.

**Cause.** `findPartialMatch` looked only at services and secrets.

**Fix.** A raise to level 4 also looks at the volumes and networks of the key's services. A raise to exactly level 3 is released behavior, whose events are
in the state hash, and cannot change.

**Test.** `TestRaiseReportsANetworkThatLeavesAPrefix`.
