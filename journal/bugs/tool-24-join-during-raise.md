# TOOL-24: a worker that joined during the raise to level 4 was told to upgrade

Found by an independent tester of operations (a model). Up to 9 of 60 agents exited.

**Cause.** The client omitted its proof after level 3 had rejected it, and the level rose before the second command.

**Fix.** It then sends the proof again.

**Test.** `TestJoinReturnsToItsProofAfterARaiseOfTheFeatureLevel`.
