# CLIENT-9: a superseded update exited with 0

Found by an independent tester of the clients (a model). The receipt was 3 s late, and another operator's update had replaced the rollout meanwhile.

**Cause.** The wait took its first observation for the command's own revision.

**Fix.** A result lists the ID and the revision of each service that its command has deployed, rolled back or rolled through a secret. The waits of
the command line and the gateway compare with the spec of that revision.

**Test.** `TestLateWaitNoticesThatItsDeployWasSuperseded`, `TestResultNamesTheRevisionsAndTheProposalOfItsCommand`.

**Cost.** It needs feature level 4. A result grows by about 15 bytes and the name for each such service.
