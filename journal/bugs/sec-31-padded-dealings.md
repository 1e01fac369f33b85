# SEC-31: a faulty dealer could get an honest manager named for replacement

Found by reading, in the review of [resharing](../resharing.md) (by a model), before the feature was released. The client relays each survivor's batch of
dealings unchanged, and accepted one of any size. A survivor that padded its response to almost 16 MiB made the relayed request too large to send. After
30 s, the command named whichever member had timed out first, and advised replacing it. In three runs with a faulty `manager2`, it named `manager1`,
`manager3` and the newcomer. An administrator who followed that advice would have kept the faulty manager.

**Fix.** A signed batch has at most 64 KiB, including the unknown fields of its envelope, which the signature does not cover. The client checks that before
it relays the batch, and names the dealer.

**Test.** `TestBatchSizeLimitAdmitsTheLongestNamesAndNoPadding` fails without the fix.
