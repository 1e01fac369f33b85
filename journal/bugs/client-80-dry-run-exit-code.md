# CLIENT-80: a dry run exited with 1 for a missing external secret

Found by an independent tester of the operator's tools (a model). The documented exit code is 3.

**Cause.** The client finds missing external secrets and networks, and objects of another owner, before it asks the cluster. Those errors had no type.

**Fix.** They are a `compose.MismatchError`, for which a dry run exits with 3. A real deploy still exits with 1.

**Test.** `TestScripts/stack`.
