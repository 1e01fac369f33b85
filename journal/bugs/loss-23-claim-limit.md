# LOSS-23: Volume locations grow past their limit

Found by a reviewer (a model). Scaling to 10,000 and back left 640,952 locations, and the pruning then removed the protection of every tenant's
renames.

**Cause.** A location stayed while its service had the mount, and pruning sampled at random.

**Fix,** from feature level 4. A claim is released with its slot. At most 262,144 released claims stay. The name prefix with the most loses its
highest slots first, so a tenant evicts only its own. A claim in use is never evicted, and a replica that needs one beyond 2,097,152 waits. A placement reads one claim of each service on its volumes, so a volume has at most 4,096 services, and the block is
charged for them.

**Test.** `TestOneTenantEvictsOnlyItsOwnClaims`.

**Cost.** Indexes of the released claims.
