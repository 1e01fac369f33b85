#!/bin/bash
# NET-98: with routes on demand, a task that starts on another worker cannot reach a task of its small network whose agent is stopped.
# CONTROL=1 keeps the full mesh.
source "$(dirname "$(realpath "$0")")/lib.sh"
start_cluster 3
is_control || enable_routes_on_demand
require_service db --network app --mount source=data,target=/data "${ON_W1[@]}" -- serve
quorate node drain --quiet w3 >/dev/null || fail_setup "cannot drain w3"
require_service client --network app --constraint node.hostname!=w1 -- serve
stop_agent 1 || fail_setup "cannot stop the agent of w1"
sleep 15
run_in_service client /probe get http://db/ || fail_setup "the first client cannot reach db while its agent is stopped"
quorate node activate w3 >/dev/null && quorate node drain --quiet w2 >/dev/null || fail_setup "cannot drain w2"
[ "$(find_container client | cut -c1)" = 3 ] || fail_setup "the client has not moved to w3"
started_at=$(get_time_ms)
run_in_service client /probe load http://db/ 25 500 >load
summarize_load load "$started_at"
quorate node ls
[ "$(count_failures load $((started_at + 5000)))" = 0 ] && report_success "the moved client reaches db"
report_fault "the moved client cannot reach db on their network of two tasks"
