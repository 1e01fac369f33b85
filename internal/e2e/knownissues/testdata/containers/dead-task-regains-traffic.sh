#!/bin/bash
# NET-97: with routes on demand and without a quorum, a dead task gets connections again once a minute.
# CONTROL=1 keeps the full mesh.
source "$(dirname "$(realpath "$0")")/lib.sh"
start_cluster 3
is_control || enable_routes_on_demand
require_service web --network app --replicas 2 --replicas-max-per-node 1 --constraint node.hostname!=w1 -- serve
require_service client --network app "${ON_W1[@]}" -- serve
sleep 3
run_in_service client /probe load http://web/ 95 20 >load &
sleep 5
kill_managers 3 4
sleep 8
killed_at=$(get_time_ms)
kill_task web 2
wait
summarize_load load "$killed_at"
[ "$(grep -c ' ok ' load)" -gt 1000 ] || fail_setup "too few requests succeeded"
late_count=$(count_failures load $((killed_at + 5000)))
[ "$late_count" = 0 ] && report_success "no request failed later than 5 s after the task's death"
report_fault "$late_count requests went to the dead task later than 5 s after its death"
