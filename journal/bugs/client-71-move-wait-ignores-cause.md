# CLIENT-71: a blocked move waited for its whole timeout, and an unused volume failed every drain

**Found by** an independent tester of the operator's tools (a model), on real processes of release 0.5.0.

**How it showed.** A move without data to a worker that lacked the external volume printed that cause, and waited for 2 minutes. The external volume of a removed stack made each `node drain --move-volumes` exit with 6.

**Cause.** Only a lost instance counted as blocked. The drain failed for every rejected move.

**Fix.** Every message of an instance but that of a creation in progress ends the wait after 5 s. The drain fails only for the volumes that stay behind and that a service needs, and warns of the others.

**Tests.** `TestInstanceIsBlockedByAnyMessageButThatOfItsCreation`.
