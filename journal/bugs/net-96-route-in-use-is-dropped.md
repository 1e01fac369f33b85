# NET-96: with routes on demand, a receiver drops a route that carries traffic (open)

Found by an independent tester of the workers' traffic (a model), in release 0.5.0. No fix was attempted.

**How it shows.** A worker forwards an ingress port, and its agent is stopped. An unrelated service, whose task was on that worker, is removed. From 9 s later, all requests through the worker time out.

**Cause.** The receiver does not record the introductions of a listed worker. When the listing ends, it holds the route without `mayBeSender`, and so ignores that worker's closed connections as signs of use.

**Test.** `scripts/reproduce NET-96` runs `route-in-use-is-dropped.sh`, which is expected to fail.
