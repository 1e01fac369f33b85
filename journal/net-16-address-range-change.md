# NET-16: a change of the address range is incomplete (open)

Found by an independent tester of the service networks (a model).

**Trigger.** `network update --address-range`.

**Effect.** The old range stays unreachable for tasks, and a stopped agent's tasks lose their ingress ports.

**Cause.** Nothing clears `HasPreviousAddressRange`. Ingress connections and probes use the new gateway address at once, also towards tasks of the old
range.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `networks/previous-address-range-stays-blocked.sh`, `networks/range-change-cuts-off-stopped-agent.sh` in
`internal/e2e/knownissues/testdata` to fail.
