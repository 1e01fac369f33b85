# HALT-8: Nothing connected by name while the first name server was down

**Found by** an independent tester of the hosts (a model).

**Symptom.** With two name servers of which the first drops queries, the CLI exited with 4, a restarted agent got no lease, and no manager was ready
after two had restarted. Other programs resolved the names 5 s more slowly.

**Cause.** The dial timeout of 5 s included the lookup, and equals the resolver's timeout for one server. Each attempt was cancelled just before
the second server was asked, and no earlier address was kept. The client's ready timeout (5 s), the request for a succession (3 s) and the probe of a
repeated join (2 s) were too short in the same way.

**Fix.** `transport.resolver` runs one lookup for each name, with its own timeout of 40 s, which outlives the dial. A dial that has earlier addresses
waits 500 ms for the new result, or not at all if the last lookup was slow. A failed lookup keeps the addresses, unless the name does not exist. The
addresses of a name are dialed 300 ms apart. `client.Dial` and the probe wait until three names are resolved before their timeouts begin.

**Tests.** `TestLookupOutlivesTheDialThatBeganIt`, `TestLastAddressesServeOnlyWhileLookupsAreSlowOrFail`, `TestDialTriesEveryAddressOfAName` and
`TestWaitForAddressesEndsWithAQuorumOrTheLastLookup`.

**Cost.** `client.Dial` blocks during the first lookups, within its context; the CLI bounds that by `--timeout`. While lookups are slow, a changed
address takes effect one lookup later.
