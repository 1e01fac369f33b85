#!/bin/bash
# NET-27: The listener of a service's own host-network task holds its port for 30 s against that task's successor.
# CONTROL=1 starts from a port in host mode instead of the host's network.
. "$(dirname "$0")/lib.sh"
start_cluster 2
quorate grant add web host-network >/dev/null || fail_setup "cannot add the grant"
port=published=80,target=80,mode=host
is_control && before=(--publish "$port") change=(--force) || before=(--network host) change=(--network-rm host --publish-add "$port")
require_service web --mode global "${before[@]}" --health-tcp 80 -- serve
wait_until 10 "$PROBE" get http://10.88.0.11 || fail_setup "web is unreachable before the update"
sleep 2
quorate service update --quiet "${change[@]}" web >/dev/null || fail_setup "the update failed"
started_at=$SECONDS
has_response() { "$PROBE" get http://10.88.0.11 || "$PROBE" get http://10.88.0.12; }
wait_until 45 has_response
[ $((SECONDS - started_at)) -le 3 ] && report_success "the port is served after the update"
report_fault "the rolling update exited with 0, and no worker served the port for another $((SECONDS - started_at)) s"
