# A prefix covered another tenant's host path

**Found by** a tester with two tenants on real workers, before level 5 was released.

**How it showed.** A key with the prefix `team` listed and removed the unused volume `shop-mail:/srv/mail@team.example`. The files stayed, but the
service then started empty on another worker.

**Cause.** `Scope.CoversVolume` took the text after the last `@` for the service that the raise appends to some names. A path can contain `@` too.

**Fix.** Only the stack or service before `:` decides for a host path. The raise appends a service of that same stack, so its key keeps access.

**Test.** `TestScopeDoesNotCoverAHostPathByAPartOfThePath`.
