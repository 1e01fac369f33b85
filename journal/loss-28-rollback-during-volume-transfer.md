# LOSS-28: a rollback during a volume's transfer gives an empty volume or two writers (open)

Found by an independent tester of the volumes (a model).

**Trigger.** One deploy moves a volume to a new service, and the old service's update is rolled back.

**Effect.** The new service starts on an empty volume, or both write it.

**Cause.** The rollback gives the volume back to the old service, so both count as running writers, which are not drawn to one worker and do not wait
for each other.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `volumes/rollback-during-volume-transfer.sh` in `internal/e2e/knownissues/testdata` to fail.
