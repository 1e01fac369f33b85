# A worker's paths to a manager

## Problem

A worker tried its paths in turn, for 5 s each, and trusted a concentrator's keepalives. With the recommended eight concentrators, one firewall rule evicted it
(HALT-114 to 116).

## Decision

The TLS handshakes overlap: a further concentrator after 1 s, the manager after 2 s, and a forwarder after 4 s. The manager signs the handshake on every path, so
one that completes shows that the whole path works. Only that one is greeted, because a manager closes a worker's stream when it accepts a newer one, and a
late greeting would close the winner's.

A silent concentrator is detected 3.5 s after its last data, and the last heartbeat is up to 2 s older. The manager is thus dialed within 7.5 s of the 10 s timeout. A shorter
delay would add handshakes when a concentrator's workers all move at once. The delays follow from this calculation, and were not tuned on a large fleet.

## A concentrator without a trunk

None of the rejected options was built.

| Option | Verdict |
| --- | --- |
| The worker leaves when its heartbeats get no reply. | Every restart of a manager would then cost the whole fleet's handshakes, which concentrators exist to avoid. |
| The concentrator holds its workers only while the manager's port refuses connections. | A firewall that rejects looks the same, and a rebooting host does not. |
| A degraded manager reports no worker. | One concentrator in a crash loop, beside a manager that is down, would stop all evictions. |
| **The manager suspends the timeouts of that trunk's workers for the time of the hold.** | Chosen. A dead worker is on no later trunk, so its suspension is not renewed. |
