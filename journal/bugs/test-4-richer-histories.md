# TEST-4: The generated histories lacked what broke

**Found by** a reviewer (a model), who wrote the richer generator.

**How it showed.** No test saw [HALT-7](halt-7-snapshot-after-raise.md). With the richer generator, 3 of the first 30 histories did.

**Cause.** The generator of `internal/state` changed no worker's runtime, and had no mounts, host names, ingress ports or operations of level 3.

**Fix.** Seeds from 1,000 on have those, and each block also runs on a state that was loaded from a snapshot. Earlier seeds are unchanged. The
[data histories](../../docs/internals/volume-claims.md) have several services.

**Tests.** `TestRichHistoriesContinueFromSnapshots` raises levels 2 and 3 to 4, and `TestLevel3MatchesThePreviousRelease` compares rich histories with
release 0.3.0. One longer run passed 120 and 60 seeds.

**Level 4.** Seeds from 1,000,000 on also have releases of secrets, current and outdated preconditions, joins with a valid proof of possession, and
problems that block stand-ins or secret files. `TestLevel4HistoriesContinueFromSnapshots` fails unless a release and a join apply, and preconditions
both hold and fail. `TestOtherBuildsComputeTheSameHashes` runs such histories too.
