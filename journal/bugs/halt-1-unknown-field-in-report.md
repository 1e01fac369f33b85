# HALT-1: One unknown field from one worker stopped all commits

**Found by** an independent tester of the guards (a model). A review of the workers' channel (a model) had found it too.

**How it showed.** A worker connected with one unknown protobuf field in `AgentDescription.tunnel`. Commands ended as `unknown`, and honest managers
suspected each other of invalid blocks. In 11 of 13 runs the stall outlasted the worker, until all managers restarted.

**Cause.** The witness kept the worker's own message, which entered the manager's report. Peers refuse a report with an unknown field, but a manager took its
own as verified. Each leader's block was therefore valid for that leader alone. By reading, the stall lasted because two honest managers had then voted for
blocks that the others found invalid, and the protocol tolerates one.

**Fix.** The witness copies the tunnel's known fields. Every own report also passes the peers' checks before it is signed, so no honest manager votes for a
block that only it accepts. If a report fails them, its conditions and then its status updates are left out, and the manager logs an error. Dropping the
report instead would stop cluster time. A cluster that is already stalled still needs the restart of its managers.

**Tests.** `TestObservationsWithUnknownFieldsCommit` adds an unknown field at every depth of a worker's request, and fails without the copy.
`own_report_test.go` covers the check.

**Cost.** Each manager decodes its own report once. That was not measured.
