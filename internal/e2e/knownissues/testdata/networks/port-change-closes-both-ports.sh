#!/bin/bash
# NET-6: An update of the published port closes the old port at once, and the new one leads only to tasks of the new revision. If
# the update fails, the service has ready tasks and neither port works. CONTROL=1 keeps the port.
. "$(dirname "$0")/lib.sh"
start_cluster 1
require_service web --replicas 2 --update-order start-first --publish 8080:80 -- serve
wait_until 5 "$PROBE" get http://10.88.0.11:8080 || fail_setup "web is unreachable before the update"
is_control && flags=() || flags=(--publish-rm 80 --publish-add 8081:80)
quorate service update --detach --no-resolve-image --image localhost:1/absent:1 "${flags[@]}" web >/dev/null || fail_setup "cannot update web"
sleep 10
quorate service ls | cut -c1-120
{ "$PROBE" get http://10.88.0.11:8080 || "$PROBE" get http://10.88.0.11:8081; } && report_success "web is reachable"
report_fault "web has two ready tasks, and neither port 8080 nor port 8081 leads to them"
