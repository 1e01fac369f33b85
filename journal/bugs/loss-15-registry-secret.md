# LOSS-15: `--with-registry-auth` overwrote an operator's secret

Found by an independent tester of access guards and secrets (a model). The service `ci-registry` mounted the secret `ci-registry-auth`. Creating the
service `ci` replaced its value, and the container read the registry's password.

**Cause.** The write was an upsert. Only the removal looked at the owner label.

**Fix.** The command reads the secret first. It refuses one that belongs neither to the service nor to its stack, one that a service mounts, and one
that the stack files declare. The write carries what was read as a [precondition](loss-16-preconditions.md), and a new secret is written in the mode
`create` at every level.

**Test.** `TestRegistryCredentialsReplaceNoOtherSecret`.

**Cost.** Up to two more reads with that flag.
