# SEC-6: a key could exceed its quotas

Found by an independent tester of access control (a model), with a start-first update that never finished, with large labels of secrets, and with a deploy
before any worker had joined.

**Cause.** The usage counted the larger of the old and the new reservation, although both are held, and only the ciphertexts of secrets. The default quota
is a share of the workers' capacity, and 0 meant none.

**Fix.** From feature level 4, one batch of an unfinished start-first rollout counts twice, labels count in the key's and the cluster's bytes of secrets,
and the default quota without workers allows no reservation.

**Test.** `TestQuotaCountsTheSecondTasksOfAStartFirstUpdate`, `TestQuotaCountsTheLabelsOfSecrets`, `TestDefaultQuotaAllowsNoReservationWithoutWorkers`.

**Cost.** A start-first update needs room for one batch in the quota, also when the write of a secret starts it.
