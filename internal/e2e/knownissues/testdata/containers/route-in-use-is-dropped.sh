#!/bin/bash
# NET-96: with routes on demand, a receiver drops the route of a worker that forwards an ingress port to it, although requests arrive all
# the time, if that worker's agent is stopped and its last endpoint goes. CONTROL=1 runs the removed service on another worker.
source "$(dirname "$(realpath "$0")")/lib.sh"
start_cluster 3
enable_routes_on_demand
is_control && placement=("${ON_W3[@]}") || placement=("${ON_W1[@]}")
require_service web --publish 8080:80 "${ON_W2[@]}" -- serve
require_service other --publish 8081:80 "${placement[@]}" -- serve
wait_until 15 "$PROBE" get http://192.168.88.11:8080/ || fail_setup "w1 does not forward the port"
"$PROBE" load http://192.168.88.11:8080/ 70 200 >load &
sleep 5
stop_agent 1 || fail_setup "cannot stop the agent of w1"
sleep 25
removed_at=$(get_time_ms)
quorate service rm --detach other >/dev/null || fail_setup "cannot remove the service"
wait
summarize_load load "$removed_at"
failure_count=$(count_failures load 0)
[ "$failure_count" = 0 ] && report_success "w1 keeps forwarding the port"
report_fault "$failure_count requests through w1 failed, although it had traffic with w2 until then"
