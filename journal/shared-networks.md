# Shared networks

## The problem

A key with a prefix could not put a service behind the cluster's reverse proxy, because the proxy's network is outside its prefix. Plain membership
would let it reach every other tenant there, answer their queries for `db`, cut their outbound traffic with `internal`, and take their routes through Traefik's labels.

## Decisions

**The task spec records that an attachment is a guest's.** Each deploy sets `NetworkAttachment.guest` from the shares. The directory and the agent then need only
the spec, and a share rewrites nothing. If the client set the field, an administrator's pipeline that deploys a tenant's file would make it a full member.
If the directory consulted the shares, a new share would have to rewrite the endpoints of running tasks, at a cost without a bound.

**Guests publish in a second scope, `NETWORK+guests`.** The router already permits connections by scope, so its rules are unchanged. A guest uses the network's
scope, and another member uses both. A guest also writes the marker `/guests` to the network's scope, and only then do members follow the second one. Following it always
would double the selections of every worker, for networks that are never shared. A large network is not transferred whole, so there the members always follow it.
The opposite layout, in which members publish a second time for guests to read, would have doubled the endpoints instead.

**The allowlist is applied when a view is built,** from the current share. A narrower `--host` therefore takes effect without the tenant's deploy. A deploy with other labels is
accepted with a warning, because the service may serve members that are no proxy.

These alternatives were compared on paper, and none was measured.

## What the first design lacked

| Gap | Rule |
| --- | --- |
| A router without a rule gets Traefik's default rule, whose host the share may lack. | Each router needs a rule, and a guest without a router is disabled. |
| `middlewares` could name another member's middleware, which may add credentials to the request. | The prefix covers each middleware. |
| Traefik inserts `server.port` into a URL. | The value has only digits. |
| Traefik ignores the letter case of keys, and maps `_` and `.` in default names to `-`. | Keys and prefixes are compared in that form. |
| Two shares could have overlapping prefixes or hosts. | The second is rejected. |
| A guest with the Swarm API would read the members' labels, which can hold password hashes. | Its view omits the networks of which it is a guest. |
| A tenant could update a former full member so that it leaves the network, with any labels, and stall the update. | A service whose current spec is on no network of the view is disabled. |
| A guest's `hostname` would be the response to a member's reverse query. | The response is `task-ID`. |
| A tenant with more than 256 guests would make each of the members' queries for another domain wait for a subscription. | The resolver skips the guest scope for a name with a dot. |
| An agent of release 0.4.0 takes a guest for a full member. | A new share is rejected while a container worker has such an agent. One that joins later has a problem, which keeps new tasks with networks off it. |

## The test with Traefik

`TestTraefikGivesAGuestOnlyItsOwnRoutes` runs Traefik 3.6.12 on two workers. One tenant updates its service, while another deploys five services with foreign hosts, a priority,
a server URL and a foreign service name, and then 256 further guests. In its first run, all 1,208 requests for the two other routes got the right service's response.
