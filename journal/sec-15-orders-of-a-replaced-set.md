# SEC-15: orders of a replaced manager set stay valid for one lease (open)

Found by a developer (a model).

**Trigger.** A manager is replaced.

**Effect.** The old set's last orders stay valid for one lease.

**Cause.** A worker acts under its lease until that expires: see the [threat model](../docs/internals/threat-model.md).

**Not fixed yet.** No fix was attempted.

**Test.** No script shows it: found by reading the code, and not reproduced.
