#!/bin/bash
# NET-10: On a network with more than 256 names, `task-ID` does not resolve, and a connection to a task's address (a
# Prometheus target) is dropped, unless a task of the same worker has resolved the service's name. CONTROL=1 uses 207 names.
. "$(dirname "$0")/lib.sh"
start_cluster 2
is_control && alias_count=40 || alias_count=55
for name in a b c d e; do require_service "filler-$name" --replicas 0 --network "name=monitoring$(format_aliases "$name" "$alias_count")" -- serve; done
require_service web --network monitoring "${ON_W2[@]}" -- serve
require_service prometheus --network monitoring "${ON_W1[@]}" -- serve
address=$(get_task_address web) task_name=task-$(get_task_id web)
faults=()
wait_until 6 run_in_service prometheus /probe lookup "$task_name" || faults+=("$task_name does not resolve;")
wait_until 6 run_in_service prometheus /probe get "http://$address" || faults+=("$address is unreachable;")
wait_until 6 run_in_service prometheus /probe get http://web || fail_setup "web is unreachable by name"
echo "after a lookup of web: $(run_in_service prometheus /probe get "http://$task_name")"
[ ${#faults[@]} = 0 ] || report_fault "${faults[*]} both tasks are on the network monitoring"
report_success "the task is reachable by its name and its address"
