# TASK-7: workers that had long returned were evicted after an outage

Found by an independent tester of known leads (a model). Up to 11 workers that had run again for 20 s were evicted in the first four blocks after an
outage of two managers.

**Cause.** The two remaining managers advanced the clock in small steps, in blocks that committed after the outage. The grace period began only at the
later jump of the clock.

**Fix.** From feature level 4, an eviction is due only once three managers have had a report included after its delay ended. Five seconds without
reports of three managers also begin the grace period. A block that is proposed with three such reports just before an outage still commits after it,
but its worker was then down for the whole delay.

**Test.** `TestTwoManagersAloneAdvanceNoEviction` and `TestTimeWithoutTheReportsOfAQuorumEvictsNoWorker`.

**Cost.** An eviction can come one report interval later.
