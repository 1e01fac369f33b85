#!/bin/bash
# NET-6: An update that moves a service to another network lets that network reach the tasks of the old revision, whose spec does
# not have it. CONTROL=1 updates only the image.
. "$(dirname "$0")/lib.sh"
start_cluster 1
require_service db --network private -- serve
require_service visitor --network public -- serve
address=$(get_task_address db)
run_in_service visitor /probe get "http://$address" >/dev/null && fail_setup "db is reachable before the update"
is_control && flags=() || flags=(--network-rm private --network-add public)
quorate service update --detach --no-resolve-image --image localhost:1/absent:1 "${flags[@]}" db >/dev/null || fail_setup "cannot update db"
sleep 8
[ "$(get_task_address db)" = "$address" ] || fail_setup "the old task was replaced"
response=$(run_in_service visitor /probe get "http://$address") && report_fault "a task on public reached the old task, which is only on private: $response"
report_success "the old task is unreachable from public"
