# CLIENT-82: the monitoring guide scraped a port of the worker

Found by an independent tester (a model). A replica with a host port had a second target, which was `prometheus.port` on the worker's address.

**Cause.** Prometheus adds a target with the node's address for each host port, and the guide rewrote the port of every target.

**Fix.** The guide keeps only the targets that have a network.

**Test.** `TestPrometheusHasOneTargetForAReplicaWithAHostPort`.
