# LOSS-118: a drain and a removal did not mention the only copy of an idle volume

**Found by** an independent tester of reports (a model).

**How it showed.** A worker had the volume of a scheduled job, between two runs. `node drain` and `node rm` exited with 0 and named nothing. The next run was pending, and an operator who discarded the machine lost the data.

**Cause.** The drain's wait counted only tasks.

**Fix.** After its wait, every drain reads the instances that remain on its workers. It exits with 6 if a service mounts the volume of a numbered one, and warns of the others.
The same check judges the rejected moves of `--move-volumes`, so an unused external volume or host path no longer fails each such drain, and the command first waits for the other tasks (part of CLIENT-71).
`node rm` names the data on the removed workers. It is not rejected, because it must work for a dead machine, and it deletes nothing.

**Cost.** One or two more reads for each drain and removal. A script that drains a worker with the volume of a stopped service now gets the exit code 6.

**Test.** `TestDrainAndRemovalNameTheVolumesThatStayBehind`.
