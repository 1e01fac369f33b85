# The HTTP gateway

## Problem

An autoscaler in any language needs to read, scale and learn the outcome. An HTTP interface on a manager would be one manager's word, so the
gateway runs beside the operator, with the operator's key. That makes the local port as valuable as the key.

## Decisions

**Guards.** Loopback stops other machines, the token other local users, the `Host` check DNS rebinding, and the `Origin` check a page that posts
across origins. The last two are inside `localhttp.Serve`, so they also hold with `--no-token`. That switch saves a caller all setup. It is off
because every local user could then act as the operator; it suits a network namespace that holds only the caller. The port in `Host` is not compared,
because rebinding depends on the name, and an SSH tunnel changes the port.

**An unknown outcome is 504, not 202.** Many callers test only for a 2xx status, and would take the command as applied.

**The gateway remembers its unknown commands.** The obvious `GET /v1/commands/{id}` asks the cluster. That fails exactly when it is needed: the
gateway's client goes on to get the receipt, its next command acknowledges it, and the cluster discards the result. The test shows both sides: a second
gateway finds nothing, while the first returns the receipt.

**JSON form.** `protojson` writes 64-bit integers as strings and omits zero values by default, so a service without running tasks would have no
`running_tasks`. The gateway shares the command line's form (`internal/frontend/apijson`). Decoding is strict, query parameters included: a misspelled
`expected_version` would otherwise drop a precondition, and `{}` would scale to zero.

**The OpenAPI description is generated** from the route table and the protobuf descriptors. A file beside the code would repeat about twenty schemas, and
drift. The test validates every real response against the served schemas, and fails if a described route has not succeeded.

## What failed

The manual's first Prometheus example had `authorization` with only `credentials_file`. With it, Debian's `promtool check service-discovery` (2.42) got
status 401. With an explicit `type: Bearer` it lists the targets.
