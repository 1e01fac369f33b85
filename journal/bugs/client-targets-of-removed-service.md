# Prometheus kept the targets of a removed service

Found by an independent tester of the clients (a model). Another service took the port, and was scraped under the old name.

**Cause.** `/v1/prometheus/targets?service=NAME` returned 404, after which Prometheus keeps its last list.

**Fix.** The list of a service that does not exist is empty.

**Test.** `TestGatewayDropsAndChangesNoInput`.
