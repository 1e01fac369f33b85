# TOOL-34: `stack rm` could not remove a stack with over 32 MiB of secrets

**Found by** an independent tester of the limits (a model).

**How it showed.** The command removed the services, failed on the secrets, and said to run it again. Each repetition failed too. Release 0.4.0 had no such
limit.

**Cause.** A removal is charged for its tombstone, and the CLI sent all removals of secrets in one command.

**Fix.** The CLI divides the removals of secrets and, from feature level 6, those of services. The later ones join the first one's removal number, so that
`stack restore` returns them all.

**Tests.** `TestRemovalOfLargeSecretsIsDivided` in `internal/frontend/cli/commands/workload`.

**Cost.** `stack rm` reads the cluster's feature level, which takes one more round trip.
