#!/bin/bash
# NET-95: with routes on demand, a change of the tunnel ends the ingress traffic of a worker whose agent is stopped.
# CONTROL=1 keeps the full mesh, and CONTROL=2 leaves the change of the tunnel out.
source "$(dirname "$(realpath "$0")")/lib.sh"
start_cluster 3
is_control || enable_routes_on_demand
require_service web --publish 8080:80 "${ON_W2[@]}" -- serve
wait_until 15 "$PROBE" get http://192.168.88.11:8080/ || fail_setup "w1 does not forward the port"
"$PROBE" load http://192.168.88.11:8080/ 55 100 >load &
sleep 3
stop_agent 1 || fail_setup "cannot stop the agent of w1"
sleep 15
changed_at=$(get_time_ms)
[ "${CONTROL:-0}" = 2 ] || quorate network update --tunnel vxlan >/dev/null || fail_setup "cannot change the tunnel"
wait
quorate network show
summarize_load load "$changed_at"
[ "$(count_failures load 0)" = "$(count_failures load $((changed_at - 5000)))" ] || fail_setup "requests failed before the change"
failure_count=$(count_failures load $((changed_at + 10000)))
[ "$failure_count" = 0 ] && report_success "w1 keeps forwarding the port"
report_fault "$failure_count requests through w1 failed later than 10 s after the change of the tunnel"
