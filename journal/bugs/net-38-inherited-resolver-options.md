# NET-38: the machine's `ndots` hides a service's name

Found by an independent tester (a model).

**Symptom.** With `options ndots:2` and a search domain on the worker, `db` resolved to the outside host `db.corp.example`.

**Cause.** Tasks inherited all options of the machine or the engine.

**Fix.** They no longer inherit `ndots`, `no-tld-query` or `rotate`. A service's own options are honored. The resolver cannot correct the order itself, because an
expanded name and one that the user has written in full are the same query.

**Test.** `TestInheritedResolverOptionsHideNoServiceName`.
