# HALT-19: A leader and its followers counted the fields of a block differently

**Found by** an independent tester of the core (a model).

**Symptom.** At level 2, 600 commands of a viewer made every honest leader build a block with "more than 262144 fields". Nothing committed until the
commands expired, and their signer chooses that time.

**Cause.** Each command had 3,500 fields of level 2 and one field that is malformed only from level 3. A malformed command has the count of level 1.
`pool.Select` and `isBlockFull` used that count of the newest level, and `validatePayload` the count of the cluster's level.

**Fix.** All three use `State.CountFields`, which reads the counts that [HALT-18](halt-18-charge-of-later-fields.md) stores. The validity of blocks is unchanged.

**Test.** `TestLeaderCountsFieldsAtTheLevelOfTheCluster`.

**Cost.** None.
