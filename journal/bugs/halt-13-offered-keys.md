# HALT-13: offered keys that were enrolled as workers blocked replacements

Found by a developer (a model), and reproduced by an independent tester (a model). An administrator, or a manager with a join token, enrolled the managers'
offered keys as workers. Every later replacement failed.

**Cause.** A key could be registered without its private key. A manager offers the same keys for a whole epoch, and the key of a removed worker stays
refused.

**Fix.** From feature level 4, a join carries the worker key's signature of the token's key. That alone leaves `AddWorker` and `CreateJoinToken`, with
which one administrator registers any public key, and the keys enrolled before the raise. So a key offer carries such a proof too, and `replacement.stage`
removes a worker or a token that has a proven key, and accepts the key of a removed worker. Without that proof, a faulty manager could have an honest
worker removed by offering its key. Fresh keys for each attempt were the alternative, but they could be enrolled again before each stage.

**Test.** `TestJoinMustProveItsPrivateKey`, `TestRegistrationOfOfferedKeysDoesNotBlockAReplacement`.

**Cost.** At level 4, a worker of 0.3.0 or earlier cannot join, and a program must call `JoinWorkerWithKey`. Enrolled workers are not affected. Below level
4, a join takes two commands and leaves one rejection event, because a token cannot read the level.
